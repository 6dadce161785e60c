# An unanswered Logon disabled cancel-on-disconnect

Found by a model that tested outages and drains.

**How it showed.** The gateway lost its links just after it had submitted a Logon, and the broker died. The session stayed
logged on, and its order traded.

**Cause.** The gateway closed an unused epoch only if it heard of it, and had stopped asking.

**Fix.** The gateway now puts "abandoned" into its record stream when it gives a
[Logon](bug-050-unanswered-logon-cancels-orders.md) up, which needs no outcome. The move's deadline keeps running until a
Logon is answered.

**Test.** `UnansweredLogonPropertyTest`, whose broker misses the reconnect timeout in a quarter of the seeds.

**Cost.** No further cost.
