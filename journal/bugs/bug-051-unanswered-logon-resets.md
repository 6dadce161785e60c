# An unanswered Logon with 141=Y reset the session

Found by a model that tested outages and drains, and by a model that checked a record of clients' requests against every
promise.

**How it showed.** After such a Logon was closed in an outage, the broker continued its numbers and got a reply with 34=2
again.

**Cause.** The Logon committed later, and the reset could not be undone.

**Fix.** A [provisional Logon](bug-050-unanswered-logon-cancels-orders.md) changes only the session's row, of which
`ProvisionalLogons` keeps a copy. The runs, held requests and subscriptions are reset once the reply is released.

**Test.** `UnansweredLogonPropertyTest`.

**Cost.** No further cost.
