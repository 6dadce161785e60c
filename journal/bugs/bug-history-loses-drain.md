# `history commands` loses the drain of a retired gateway

**Found by:** A model that tested the operator's tools.

**Symptom:** After `drain-gateway`, an immediate SIGTERM and `retire-gateway`, the history lacked the drain.

**Cause:** `HistorySender` sends a new line after 100 ms, and the shutdown did not wait for it.

**Fix:** A gateway's shutdown waits until one matcher has stored its lines, for at most 1 s, and not at all without a link to a matcher.
A matcher's shutdown is unchanged: it sends its last lines when it returns, so they are lost only with its disk.

**Test:** `ShutdownHistoryScenarioTest`. The reproduction holds on real processes.

**Cost:** About 100 ms for a shutdown directly after a command, and up to 1 s if no linked matcher answers.
