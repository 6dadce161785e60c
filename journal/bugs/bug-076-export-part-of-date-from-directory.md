# `export --archive` exited with 0 after a part of a date

**Found by:** A model that tested backup, restore and the records.

**Symptom:** With a move between two closes of one date, the moved directory gave 10 of 16 rows and a backup the other
6.

**Cause:** The first and the last date of a directory were taken for complete.

**Fix:** A move and a backup write `days.json`: all closed days, and the earliest date that a further close can have. A
date that the directory cannot prove is checked against the cluster. If that fails too, the command exits with 3 after
its rows. Refusing to move the present date would not have covered backups.

**Test:** `DirectoryArchiveTest`.

**Cost:** A new file. Without a cluster, the date on which a copy was made exits with 3, and so do the first and last
date of a directory from an earlier release.
