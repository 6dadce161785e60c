# The archive of a day that compressed badly filled every matcher's disk

**Found by:** A model that checked a record of brokers' messages.

**Symptom:** Replaces with random Parties used 87.5% of three disks of 800 MiB. About 130 s after the close, the disks were full and two matchers stopped.

**Cause:** The writer checked the free space once, for a third of the day's size. It then wrote until the disk was full, and kept the unfinished file.

**Fix:** Each block must leave an eighth of the file's size free, also in a repair. Otherwise the unfinished file is deleted, and the next
pass waits until a quarter more than its size is free. A fixed reserve would block the days that fit on a small disk.

**Test:** `ArchiveTest.freesDiskIfDayExceedsItsReservedSpace`. On real processes, the matchers deleted their files at 173 MiB and went on serving.

**Still open:** Such a day waits for more space. Reserving its whole size would take a third of every venue's capacity, and the real ratio is known only
after the close. `archivesDayWithinItsReservedSpace` is expected to fail.

**Cost:** One query of the free space for each block. A file that would only just fit waits too.
