# `audit` of one order was wrong around a late seal

**Found by:** The model that fixed the selection of an order's messages.

**Symptom:** An outage began between a close and its seal. A 380=4 of that outage was printed for the previous day's finished order with
that ClOrdID. An order that ended between the two lost its later 380=4. Both exited with 0.

**Cause:** The close frees a finished order's ClOrdIDs, and `audit` took it as 1 s before the seal.

**Fix:** The state has had each close's time since cluster version 3. `ClosedDayInfo` and `days.json` now carry it, so no log entry or archive file changes.

**Test:** `AuditCommandTest.followsOrderThatEndedBetweenCloseAndDelayedSeal`, `omitsRejectBetweenCloseAndDelayedSeal` and `DirectoryArchiveTest.keepsKnownCloseTimesInTheCatalog`.
On real processes, both orders were wrong before and right after, in the retained days, the archive, a backup and a moved directory.

**Cost:** One field in each, which earlier releases ignore. A directory without `days.json` still gets the estimate, until `archive move` is repeated.
