# Bug 170: aborted or unread scrapes disable `/health`, `/ready` and `/metrics`

**Found by:** a model that tested hostile and oversized input.

**Symptom:** After 64 scrapes whose client had closed early, the port reset every connection. Twelve clients that did not read blocked all three paths.

**Cause:** The Prometheus handler caught the failed write, so the JDK's server never freed the connection. Its ten threads blocked in writes that had no timeout.

**Fix:** The JDK's server calls the library's `PrometheusScrapeHandler` directly, so gzip and OpenMetrics stay, and a failed write propagates. Each busy connection has a thread, and
a response has 5 s.

**Test:** `MonitoringServerTest.servesProbesAfterMoreAbortedScrapesThanConnections`, `servesProbesWhileClientsDoNotReadTheirScrapes` and `negotiatesOpenMetricsAndCompression`.

**Cost:** Up to 64 threads instead of 10. The library's undocumented `/-/healthy`, which always answered 200, is gone. A client that keeps opening 64 connections can still fill the port.
