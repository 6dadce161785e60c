# `bench matcher-rate` got no window for its requests

Found by `BenchTest.drivesMatchersWithoutGateways`, which failed in one of two runs on a loaded machine.

**How it showed.** "requests have no answer after 180 s". When the test passed, its 1,000 orders had fit into the first window, and the measured rate was 0.

**Cause.** A client reports that it may have held cancels until it is told otherwise, and only a real gateway did so. The leader waits for such a client
while it commits anything, and the driver commits journal marks. Real gateways were not affected.

**Fix.** The driver reports that it has no cancels. The same command now passes every step of its search.

**Test.** `BenchTest.placesMoreOrdersThanOneWindowWithoutGateways`. Without the fix, its command had no result after 45 s; with it, it takes 13 s.
