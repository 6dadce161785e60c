# Bug 131: readiness disregards whether a certificate is valid now

**Symptom:** A gateway whose certificate was not valid yet reported ready, and `can-stop` approved the stop of its neighbour. No broker could log on.

**Cause:** Only notAfter was checked, and only at the start.

**Fix:** `Certificates` has both ends of the period. A node refuses to start outside it. While it runs, `/ready` and the status note compare the period with the clock,
and `can-stop` does not count a node with that note.

**Rejected:** Stopping the node at the expiry. Its open connections still work, so that would turn a failure of new Logons into an outage of every gateway at the same second.

**Test:** `TlsTest`, with a certificate that starts in two hours and one that expires after 30 s, and `MonitoringServerTest`.
