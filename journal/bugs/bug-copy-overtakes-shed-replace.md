# A held cancel's copy overtook the record of a shed replace

**Found by** seed 35077000370 on c39d073a.

**Symptom.** A replace got 380=4 under overload. The broker used its ClOrdID again for a cancel, which was applied instead of being refused with 102=6.
By the same cause, a held cancel that names a shed replace of an unacknowledged order would get "Unknown order".

**Cause.** The record of a shed replace has no copy. Its gateway's link was congested, so the record took 4 s to commit, and a matcher forwarded the later cancel's copy first.

| option | verdict |
| --- | --- |
| Copy every such record | Each reject would wait for the holders' fsyncs, and every node would store the overload. |
| Make the cancel's copy wait for the record | A cancel would then wait for a record that dies with its gateway. |
| Copy the records that a held request names, ahead of it | Chosen. `ShedReplaces` keeps the uncommitted ones by ClOrdID. |

The leader no longer takes such a copy for settled because the session has passed its MsgSeqNum. Applying the record twice changes nothing.

**Test.** `ShedReplaceScenarioTest`. Without the fix, the duplicate cancels the order.

**Cost.** The gateway keeps a second copy of each such record in memory until a later replace or hold finds it committed. The effect on an overload was not measured.
