# On saturated links, retransmissions end the wait for an outage's cancels

**Found by** a model that ran `OverdueCancelScenarioTest.appliesADisconnectBehindABacklogOfMoreThanASecondFirst` on other seeds. It was not tried on real processes.

**Symptom.** A gateway has 700 KB of records after an outage. Trading resumes before its closing record is committed, on 3 of 24 seeds
with links of 300 kbit/s, and on 6 of 8 with 200 kbit/s.

**Cause.** The gateway's statuses wait behind its batches, so each leader hands over, and the gateway queues all uncommitted records again.
A returning leader's link then still holds batches of its earlier term. In the two traces that were read, the gateway committed no
record for 9 s, which is the limit of the wait.

**Fix.** From an outage until the leader grants a window for orders, a gateway with uncommitted records reports no round trip, announces
an interval of 1 s, and sends batches of at most 16 KiB. Each batch keeps it reachable for that interval. The price: a leader that stops hearing such a gateway
is replaced 850 ms later.

| attempt | 300 kbit/s | 200 kbit/s |
| --- | --- | --- |
| Before | 2 of 12 seeds trade; the others resume after 27 to 31 s | 6 of 8 trade |
| 16 bytes less in each record (a wrong guess: release 0.4.0 had added them) | The failing seed still fails | Not run |
| The leader ignores the round trip of a gateway that may have cancels | All 8 trade, after five transfers for reach | All 8 trade |
| The gateway reports no round trip, and a long interval | All 12 trade after 6 s: one batch of 500 KB shows no progress for 14 s | All 12 trade |
| That, with small batches that count as signs of reachability | None of 12 trades; all resume after 24 s | None of 12 trades; 39 to 40 s |

The links need 21 s and 32 s for the 790 KB. The transfers had hidden the large batch, because a retransmission is sent in slices.
A higher limit of the wait would let one slow gateway stop the venue for longer. [Sending no batch behind a full socket](bug-copies-precede-first-status.md)
made it worse.

**Test.** `OverdueCancelScenarioTest.appliesADisconnectBehindABacklogOnASlowLinkFirst`.
