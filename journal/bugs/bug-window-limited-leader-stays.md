# A leader whose delay was below a raised margin stayed while requests queued

**Found by** seed 3030005057 of the simulation.

**Symptom.** With `min_failure_timeout_ms = 50`, a leader that waited 39 ms for each 4 ms of CPU stayed for 3.9 s. One session's
wait grew by 0.4 s a second, until it got pending notices beside a healthy majority.

**Cause.** The handover margin rises with that setting, and the leader's excess of about 30 ms was within it. But a gateway gets one window
per round trip, and the requests beyond it wait in the gateway, where no term of the cost sees them. The seed's window is 4 KiB.
By calculation, the production window of twelve gateways is exhausted at peak flow by a round trip of about 100 ms, and earlier at a busy gateway.

| option | result |
| --- | --- |
| Add the gateway's queueing time to the leader's cost | Not built. Under overload every leader has it, so it would exceed every margin and leadership would circulate. |
| Apply 10 ms to any excess that lasts | Not built. It would undo the setting for a leader that harms nobody. |
| Apply 10 ms while a window is exhausted | Built. The back-off still doubles it. |

**Attempt.** A gateway told every matcher, in a new field of GatewayStatus, when its window had been full for 300 ms. `HandoverMargin` then
started from 10 ms. The seed's leader handed over after 0.38 s, and the seed and the scenario below passed.

**Open.** That change was undone, because it caused a worse bug. In `OverdueCancelScenarioTest.appliesADisconnectBehindABacklogOfMoreThanASecondFirst`,
a gateway's own slow link exhausts its window, and with the change the venue accepted no order again. The mechanism was not traced.
One pair of runs on real processes showed nothing, because the machine's load average was 90 and both builds were overloaded.

A second model considered applying 10 ms to a lasting excess, and did not build it. The default is 40 ms or more on a machine with no more
cores than nodes, where every member waits for the CPU. So it would change how often such a cluster replaces its leader under default settings.

**Test.** `FaultyMinorityScenarioTest.replacesLeaderWhoseStallsExhaustTheWindowUnderALongFailureTimeout` is expected to fail: with a timeout of 200 ms, a leader
that runs for 2 ms in 102 causes about 1,100 pending notices. The same scenario passes with 10 ms.
