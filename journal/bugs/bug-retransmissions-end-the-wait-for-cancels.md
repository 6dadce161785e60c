# On saturated links, retransmissions end the wait for an outage's cancels

**Found by** a model that ran `OverdueCancelScenarioTest.appliesADisconnectBehindABacklogOfMoreThanASecondFirst` on other seeds. It was not tried on real processes.

**Symptom.** A gateway has 700 KB of records after an outage. Trading resumes before its closing record is committed, on 3 of 24 seeds
with links of 300 kbit/s, and on 6 of 8 with 200 kbit/s.

**Cause.** The gateway's statuses wait behind its batches, so each leader hands over, and the gateway queues all uncommitted records again.
A returning leader's link then still holds batches of its earlier term. In the two traces that were read, the gateway committed no
record for 9 s, which is the limit of the wait.

**Open.** A higher limit would let one slow gateway stop the venue for longer. [Sending no batch behind a full socket](bug-copies-precede-first-status.md)
made it worse. A change of the handover rule was not tried, because it would affect every failover.

**Test.** `OverdueCancelScenarioTest.appliesADisconnectBehindRetransmittedBatchesFirst` is expected to fail.
