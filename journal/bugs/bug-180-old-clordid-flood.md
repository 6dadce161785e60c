# Bug 180: one firm's old ClOrdIDs delayed and refused other firms

**Found by:** A model that tested overloads.

**Symptom:** Beside a flood of ClOrdIDs from the order history on disk, a light firm waited 3.3 s and got 380=4 20 times.

**Cause:** A read is charged when the engine reaches it. By then the firm had a whole window of such requests in the log, and more in its gateway's queues,
which the charge does not slow.

**Fix:** `FirmWindow` limits each firm's uncommitted requests at a gateway to 64 plus four times its largest recent round, and to 16 while it causes over 250 reads a
second. It applies only once the leader reports that it has evicted orders and that its store is no longer all in memory.

In one run each on a busy machine, the light firms' longest wait fell from 3.3 s to 0.32 s, and their rejects from 20 to 0.

**What failed:** A window of four times the last second's commits. A firm that trades steadily and then repeats its old orders would have had thousands.
Blocking single sessions instead of the firm lost their round-robin order.

**What remains:** The first window is in the log before its first read is known. `OrderHistoryScenarioTest` keeps the expected failure for a delay of three reads.

**Test:** `OldClOrdIdFloodScenarioTest` and `FirmWindowTest`.

**Cost:** Late in a busy day, an idle firm's burst of 1,000 requests takes three round trips instead of one. Each transmission updates two counters.
