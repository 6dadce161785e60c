# A backup that overlapped `archive move` lacked days

**Found by:** A model that tested backup, restore and the records.

**Symptom:** Both commands exited with 0. The restored state listed a day that had no copy, and the next backup hung.

**Cause:** The backup chose its days by the cluster's present `removed` flags, which are newer than its snapshot. The
wait for a file could not tell a lost day from one that is being written.

**Fix:** The backup lists its matcher's days before the snapshot, and fails if one of them is removed later. Matchers
report a day that they neither have nor can write. If all do, a backup names it and goes on, and `archive move
--accept-data-loss` gives it up.

**Test:** `BackupDownloadTest`, `DamagedRecordsTest.givesUpLostDayOnlyOnRequest`.

**Cost:** A backup that overlaps a move must be repeated.
