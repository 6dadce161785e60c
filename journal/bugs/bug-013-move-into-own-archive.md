# `archive move` into a matcher's own archive deleted every copy

**Found by:** A model that tested backup, restore and the records.

**Symptom:** With `matcher-0/archive` a symbolic link to the target, the move exited with 0 and no file of the day was
left.

**Cause:** The command recognized a data directory only by its lexical path. The copy replaced the matcher's file, which
the matcher then deleted.

**Fix:** A matcher keeps the file `OWNED-BY-MATCHER` beside its archive files, and the move refuses a target that has
it. Resolving links would not have covered bind mounts or NFS.

**Test:** `DamagedRecordsTest.refusesMoveThroughLinkToArchiveOfMatcher`.

**Cost:** `archive move` waits for cluster version 4, because earlier matchers write no marker. The command of an
earlier release does not check it.
