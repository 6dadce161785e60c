# Bug 201: a rolling restart gave brokers pending notices and rejects

Found by two runs of `RollingRestartTest` in CI, at 1,000 requests/s. They have different causes.

## Rejects without a notice

**Symptom:** 141 BusinessMessageRejects, no pending notice and no outage. Two of eight runs on a host with seven runnable threads for each core repeated that,
with 229 and 381 rejects and no answer later than 0.8 s.

**Cause:** `OverloadDetector` took the highest rate of the last second for the capacity. When the load began at an idle venue, that was the rate of a cold leader that
waited for a core: 550 to 620 requests/s. A queue of 300 requests was then "more than a second's work", and the heavy firms were shed after waits of 0.1 to 0.6 s.

**Fix:** The capacity is at least 5,000 requests/s. A leader that really is slower sheds once a request has waited for 1 s.

**Test:** `OverloadDetectorTest.doesNotTakeTheRateOfAColdLeaderAtAnIdleVenueForTheCapacity`. None of 23 runs with this floor on the same host had rejects without notices.
Twenty of those also had the first failed option below.

| failed option | result |
| --- | --- |
| The highest rate of the last 10 s, and only arrivals above it | It does not help at an idle venue. A cheaper mix in those 10 s delayed a real overload's shedding: a cancel p99 of 978 ms in `OverloadScenarioTest`, against its limit of 400. |
| The guess that `QuorumLagThrottle` paced the log | A print showed that it never ran. |

## A stall of over a second

**Symptom:** 191 pending notices and 3 rejects in release 0.4.0, whose logs were not kept.

**Cause:** A matcher's heap started at 256 MB, and its warm-up takes it to between 300 and 530. Once no committed page is free, each thread that needs one calls `fallocate` on ZGC's
heap file, under that file's lock. On a busy host the lock's holder waits for a core, and all others wait for it. With one of three matchers stopped or recovering, that is an outage.

A sampler of the kernel stacks of uninterruptible threads showed it. In the failure of 1,454 notices, the match thread was in `shmem_fallocate` for 1.8 s, and the consensus and gateway loops for 0.9 and 1.3 s.
The other failure before the fix, at up to eight runnable threads for each core, also began with such a wait. ZGC's log reports no allocation stall for it, which had misled an earlier search.

**Fix:** With four or more cores the heap starts at 512 MB. The test then passed 8 times in a row, at five to seven runnable threads for each core, and the sampler saw no such wait.
Before, it had failed 2 of 11 runs. One more run, in whose middle the option changed, had a response after 2,002 ms that was not traced.

| option | why it was not chosen |
| --- | --- |
| The warm-up's thread first allocates one large array | By reading, it would hold up a safepoint while it commits. |
| A smaller warm-up | Its live objects take 140 MB, spread over a whole simulated cluster. |

**Cost:** Up to 256 MB more resident memory. The JVM's start takes 0.35 s more system time, measured on that busy host.

**Test:** `HostEnvironmentTest.launcherCommitsTheHeapForAMatchersWarmUp` checks the options. Only a starved host shows the stall.
