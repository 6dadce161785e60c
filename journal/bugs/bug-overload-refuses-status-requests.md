# A burst of status requests got 380=4 from a healthy cluster

**Found by** the seeds 4040001948 and 4050001178 of the simulation.

**Symptom.** In the audit, status requests got 380=4 beside a healthy majority. The check blamed the last fault of the minority.

**Cause.** The audit sends its status requests at once, and a gateway refuses those that have waited for 1.1 s, even if the leader is answering
earlier ones. With its tiny buffers, a seed's cluster needs longer than that. The faults play no part:

| seed, on 65b6b370 | burst | answers per second | rejects | rejects without any fault | rejects with the production delivery limits |
| --- | --- | --- | --- | --- | --- |
| 4040001948 | 6,040 | 5,000 | 245 | 314 | 0 |
| 4050001178 | 5,422 | 3,400 | 1,633 | 1,885 | 1,903 |

Which size limits the second seed's rate was not determined.

**Open.** No fix was built. A longer wait only moves the threshold. Without any limit, a request that is queued when an outage begins would miss
the 2 s. The reject is true in that nothing executes.

**Test.** `OverloadScenarioTest.answersABurstThatTakesMoreThanASecond` is expected to fail. A smaller burst passes.
