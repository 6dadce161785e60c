# Intact held cancels waited for a lost one although every node was up

**Found by** a model that tested recent fixes on real processes.

**Symptom.** An isolated gateway gave notices for 60 cancels and was killed. One byte of the 11th was damaged in its journal. 20 s after
its restart, with every node serving, a sell filled 50 orders. 49 of their cancels were intact.

**Cause.** The fix of [bug 71](bug-071-overtaking-without-a-logon.md) moves the requests after the damage to the gateway's file of copies.
The leader deferred them until their predecessor or the session's Logon came, and nothing told it that no node had the predecessor.

**Fix.** While the gateway has such copies and a link to every node, it polls them all. Its queries tell the leader once every node has
forwarded its copies. After 0.5 s of such queries the leader proposes the session's earliest deferred copy, whichever node has it.

Polling before the move and then submitting from the journal was rejected: it would not end the wait when the last node starts
later. A permission for the gateway's own copies alone would let them overtake an earlier copy on another node.

**What remains.** While any matcher or gateway is down, the cancels wait for it or for the Logon, because it may have the destroyed one.
The copies of a retired gateway wait for the Logon too. [A gateway that has lost its disk](bug-copies-behind-a-gap-after-disk-loss.md) was fixed later.

**Tests.** In `HeldCopyScenarioTest`: `appliesTheCancelsAfterADestroyedOneWithoutALogonOnceEveryNodeIsUp`,
`defersTheCancelsAfterADestroyedOneUntilTheLastNodeIsUpAlsoAcrossARestart` and `appliesTheEarliestCopyOnAnyNodeFirstAfterADestroyedCancel`.
On real processes the sell now fills one order, whose cancel was destroyed.

**Cost.** The orders can trade for about 0.5 s per gap after the last node is up. QueryHeldProgress has a new field. No log entry changes.
