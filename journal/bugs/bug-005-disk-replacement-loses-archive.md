# Replacing every disk destroyed the archive

**Found by:** A model that tested backup, restore and the records.

**Symptom:** After each matcher's disk was replaced in turn, with `can-stop` and a wait for `follower`, a reclaimed day
had no copy, and `export` hung.

**Cause:** A matcher was a follower, and counted for `can-stop`, before it had fetched any archive file. Nothing showed
that files were absent.

**Fix:** `status` shows a follower as `recovering` while it fetches reclaimed days, and `can-stop` requires a majority
of the other matchers to have each day. The matcher votes meanwhile: months of archive would otherwise cost hours of
fault tolerance. A day that no peer supplies does not keep it `recovering`. A command that needs such a day fails at
once.

**Test:** `ArchiveTest.showsReplacedDiskAsRecoveringUntilItHasTheReclaimedDay`, `ClusterArchiveTest`,
`DamagedRecordsTest.givesUpLostDayOnlyOnRequest`.

**Cost:** Each replacement waits for the archive at 1.5 MiB/s. `can-stop` also refuses while only some matchers have
finished a new day's file. `ClosedDayInfo` has two more flags.
