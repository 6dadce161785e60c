# Bug 249: the gateway's warm-up hardly exercised load shedding

Found by `VenueWarmUpTest.runsOrdersNoticesAndResends`, after the fix of bug 140.

**Symptom:** The warm-up shed 89 requests instead of 2,236. Its overload had 304 pending notices instead of none.

**Cause:** Not traced. The warm-up is deterministic, and its overload has two outcomes, depending on its timing. With seven values of `STATUS_DELAY` from 60 to 107 ms,
three shed under 500 requests with that fix, and none without it. A longer overload did not help, nor did lifting the backlog's credit.

**Change:** `STATUS_DELAY` is 80 ms, so every gateway compiles the shedding path again. The test is unchanged.

**Open:** That only restores the warm-up. A real overload on slow disks may likewise reach the late responses before load shedding starts. Run the warm-up with 60 ms to trace it.
