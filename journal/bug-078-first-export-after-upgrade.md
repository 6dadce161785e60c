# The first export after the upgrade from 0.1.0 repeated the previous date

**Found by:** A model that tested upgrades.

**Symptom:** The export had 4 trade sides in place of 2.

**Cause:** Version 1 lists no closed days, so its last one became the beginning of the next.

**Fix:** The activation that ends version 1 notes that close's time and position, before a new schedule or close
overwrites them, and cluster version 4 archives it as a day. The note is in a spare row of a version 2 region, because a
snapshot may come between the two activations. An activation that an earlier release wrote replays unchanged, so a file
in which 0fc5799f has already joined the two days stays as it is.

**Test:** `ReportRetentionTest.archivesDayThatVersionOneClosedUnderItsOwnDate`.

**Cost:** None.

**Still open:** the joined file. Neither it nor the state holds the time or the position of the close within it.
`archivesDayThatVersionOneClosedAfterActivationByEarlierRelease` is expected to fail.
