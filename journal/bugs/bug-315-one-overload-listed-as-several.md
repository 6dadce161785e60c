# Bug 315: `history overloads` listed one overload as several

**Found by:** `OverloadReportingTest`, which failed once in CI on a busy host. Of eight concurrent repeats beside the other system tests, seven had two or three periods.

**Cause:** A period ended after 2 s without a reject, and the flood's rejects came in bursts up to 4.4 s apart. By reading, the credit stops the input between two bursts.

**Fix:** A period also continues while a firm is denied credit, or a request has waited 400 ms for its transmission. Its duration still ends with its last reject.

**Test:** The same test, unchanged. It shows the bug only on a busy host.

**Partly fixed.** Ten concurrent repeats passed on an idle host. Confined to six cores, three of the seven that reached this check still had several periods, and others timed out before it. A starved gateway
probably reads too slowly to have a backlog. The load of the first failure was not repeated.

**Cost:** `gateway_shedding` stays at 1 until that backlog has drained.
