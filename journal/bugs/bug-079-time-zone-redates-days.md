# A change of `time_zone` gave archived days another date

**Found by:** A model that tested backup, restore and the records.

**Symptom:** On replaced disks a day was named after another date, and `export` of its own date found no closed day.

**Cause:** The log held only the time of a close, and each matcher applied its present zone.

**Fix:** The leader commits each day's date in `AdvanceArchive`, and no file is written before that. For a day of an
earlier release it commits the date of its own file.

**Test:** `ArchiveTest.keepsDateOnReplacedDiskAfterChangeOfTimeZone`.

**Cost:** Two fields, a state region and one command per day, from cluster version 4.

A model that tested this fix found that a westward change made the dates decrease, so that `export` printed another date's
expiries. The leader now keeps the previous date if that is up to two days ahead
(`ArchiveTest.givesNoEarlierDateAfterWestwardChangeOfTimeZone`), and the commands join only consecutive days.
