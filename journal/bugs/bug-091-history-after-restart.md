# After a restart, `history commands` omitted the newest commands

**Found by:** A model that tested backup, restore and the records.

**Symptom:** With `--limit 2`, the last command, a transfer of leadership, was gone after a restart.

**Cause:** A replay appends old commands again, and the reader kept the last lines by position.

**Fix:** The reader takes every line, and applies the limit after sorting by time.

**Test:** `HistoryReplacementTest`.

**Cost:** `history` reads whole files.
