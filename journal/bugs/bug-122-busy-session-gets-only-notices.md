# After an outage, a busy session got only pending notices while its requests executed

Found by a model's stress test.

**How it showed.** One session sent 7,000 requests/s, each fsync took 20 ms, and the matchers paused for 2 s. For the next 40 s the session got no outcome.

**Cause.** `SessionOutput` paused the reports at 128 KiB of unwritten output, and resumed them below 32 KiB. Those limits are meant for a broker that
reads slowly, but they also counted output that waited for a commit. A request whose report is paused gets a pending notice, and each notice waits for
a commit. Once the notices of one commit exceeded 32 KiB, the pause never ended.

**Fix.** The two limits count only output that is released. All output together pauses the reports at 2 MiB and resumes them at 1.5 MiB, above the 1 MiB
at which the gateway stops reading the session. So new requests cannot keep the reports paused, at any rate.

| option | why not |
| --- | --- |
| No notice for a committed request whose report is paused | That was the rule once, and [responses took up to 6 s](../decisions/response-deadline.md). |
| Larger limits below 1 MiB | A higher rate or a slower disk reaches them. |

| simulated, 20 ms disks, an outage that ends at 2.6 s | last notice before, s | after, s |
| --- | --- | --- |
| 7,000 requests/s | 7.0, the end of the load | 2.8 |
| 20,000 requests/s | 6.7 | 3.1 |

**Cost.** A session can buffer 2 MiB instead of about 1 MiB for the time of a commit. The gateway's buffer budget still bounds the sum.

**Not fixed.** With 60 ms disks at 7,000 requests/s, two thirds of the late responses are refusals, and they last until the load ends. Refused requests were never
transmitted, so that is the [record stream's loop](bug-105-refusals-outlast-an-outage.md), and not a paused subscription.

**Test.** `BusySessionScenarioTest`.
