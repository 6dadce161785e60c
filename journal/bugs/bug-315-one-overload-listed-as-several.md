# Bug 315: `history overloads` listed one overload as several

**Found by:** `OverloadReportingTest`, which failed once in CI on a busy host. Of eight concurrent repeats beside the other system tests, seven had two or three periods.

**Cause:** A period ended after 2 s without a reject. A flood that is read only as fast as its records commit gets its rejects in bursts, which were up to 4.4 s apart.

**Fix:** A period also continues while a firm is denied credit, or a request has waited 400 ms for its transmission. Its duration still ends with its last reject.

**Test:** The same test, unchanged. It shows the bug only on a busy host.

**Cost:** `gateway_shedding` stays at 1 until that backlog has drained.
