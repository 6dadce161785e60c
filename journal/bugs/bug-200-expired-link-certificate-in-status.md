# Bug 200: `status` did not name an expired link certificate

Found by a model that ran the acceptance tests.

**Symptom:** A trading cluster was shown without a leader, and each node with "connection closed during the handshake".

**Cause:** A node names its certificate in its status, which needs a new link. With an expired link certificate none opens.

**Fix:** For a node that does not answer, the command checks its own link certificate, and gives that as the cause.

**Rejected:** Checking before every command. Reading the key store again takes a part of the 2 s of `status`.

**Test:** `TlsTest.statusNamesItsOwnExpiredLinkCertificate`.
