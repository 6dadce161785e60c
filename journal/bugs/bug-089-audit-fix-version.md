# `audit` printed old reports in the session's new FIX version

**Found by:** A model that tested backup, restore and the records.

**Symptom:** After a change to FIX.4.2, a FIX 4.4 fill was printed with 150=2 and without tag 527.

**Cause:** The live audit knew only the present definition. Notices and rejects always got the latest one, also from the
archive.

**Fix:** Matchers serve all earlier definitions. From cluster version 4, each also holds its time and the last numbered
report, so that a notice, and a fill that waited for the broker during the change, get the version in which they were
sent.

That still printed the earlier version for a report that a reset repeats after the change, because both of its lines have
one report index. Each numbered message now has the index of its run, and each definition that of the next run.

**Test:** `RecordsPropertyTest`, `SessionIdentitiesTest`, and `AuditAfterResetTest` for the repeat.

**Cost:** One message, 20 bytes per definition, and 4 per `NumberedRun` and `ResendItem`.
