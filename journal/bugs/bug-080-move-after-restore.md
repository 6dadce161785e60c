# After a restore, `archive move` made dates unexportable

**Found by:** A model that tested backup, restore and the records.

**Symptom:** The move into the usual directory exited with 0, and `export --archive` then refused the repeated day
number.

**Cause:** A restore issues day numbers again, and the move ignored what its target held.

**Fix:** The move refuses a target with a day that the cluster does not list.

**Test:** `DirectoryArchiveTest.refusesMoveBesideDayOfAbandonedHistory`.

**Cost:** Such a restore needs a new directory for later moves.
