# `export` from a matcher that had missed a close exited with 0

**Found by:** A model that tested backup, restore and the records.

**Symptom:** A matcher that was down for the second close of a date, and later ran alone, gave 10 of 16 rows.

**Cause:** The list of any reachable matcher was taken for complete.

**Fix:** A date counts as whole only with a leader's list, a later closed date, or an applied entry of a later date.
Otherwise the command exits with 3 after its rows. A lone matcher has the same state whether the others crashed or went
on and closed a day, so it cannot do better.

**Test:** `RecordsTest.exportsAndAuditsReclaimedDayFromReplacedDiskAndFromDirectory`, which expected exit code 0 from a
lone matcher before, and still compares every row.

**Cost:** Without a leader, the export of the present date waits 2 s for one, and exits with 3 even if it is complete.
