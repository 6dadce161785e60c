# An unanswered Logon fired cancel-on-disconnect during a drain

Found by a model that tested outages and drains, and by a model that checked a record of clients' requests against every
promise.

**How it showed.** The matchers stalled as a drained broker logged on. The gateway closed the Logon after 2 s, and the day
order was cancelled 12 s into the 90 s.

**Cause.** The Logon committed after the stall and ended the move. The gateway then closed the unused epoch like any
connection.

**Fix.** A Logon now has [three steps](../../docs/sequence-numbers.md#the-steps-of-a-logon): a check that changes nothing, a
provisional opening, and a resolution in the gateway's record stream. The move ends and a reset completes only if the
resolution is "answered".

A deadline in log time would not help, because the stalled entry may already have its timestamp. The check alone would only
narrow the window, and the provisional opening alone would let a late Logon start a handover. [Two narrow
cases](bug-logon-interrupted-after-acceptance.md) remain.

**Test.** `UnansweredLogonPropertyTest`: 300 seeds start one of five faults at a random instant of the Logon.

**Cost.** A reply waits for two commits instead of one, and a third entry follows it. A new message and new state from
cluster version 4.
