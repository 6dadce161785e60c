# Bug 249: an overload of slow disks hardly shed load

**Found by:** `VenueWarmUpTest.runsOrdersNoticesAndResends`, after the fix of bug 140, which only changed its timing.

**Symptom:** The warm-up shed 89 requests instead of 2,236, and its overload reached the late responses first.

**Cause:** A short apply backlog made the leader name the heavy firms. It counts applied requests, and that interval had only nine, all of one small firm.
For the next 1.2 s every other firm was light, also the one with a second's queue. A light firm's orders are not rejected in runs.

**Fix:** A gateway marks a light firm as heavy when it sheds it and that firm's queue is at least 5 KiB and the mean of the waiting firms'.

**What failed:** A `STATUS_DELAY` of 80 ms only avoided that interval. Marking the firm at the scan after the start of its shedding gave 510: the first run had made its
whole queue urgent, which postpones the next one by 500 ms.

**Test:** The same, with `STATUS_DELAY` at 60 ms again. Seven values from 60 to 107 ms shed 1,283 to 2,498 requests; three shed under 500 before.

**Cost:** One more pass over the waiting sessions every 5 ms, while there are any.
