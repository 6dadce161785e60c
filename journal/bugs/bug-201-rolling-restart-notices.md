# Bug 201: a rolling restart gave brokers pending notices and rejects

Found by a run of `RollingRestartTest` in CI. **Open.**

**Symptom:** 191 pending notices and 3 BusinessMessageRejects at 1,000 requests/s, which fits one stall of about 1.5 s. The logs were not kept.

**Tried:** 14 runs of the test on release 0.4.0, beside other clusters at a load average of 40 to 90. All passed.

**Guess:** With one of three matchers stopped, every commit needs both other disks, and the tests share one disk.

**Changed:** The test's failure now prints `history outages`, which names the stalled node and phase.
