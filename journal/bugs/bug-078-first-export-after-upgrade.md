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

**The joined file** shows its inner close if that expired an order: the file has the order's acknowledgement, and its 150=C in the
format of version 1. If that close is of an earlier date in the `time_zone` of `--config`, or without that file in
any zone, `export` and `audit --date` print all rows, name its time and exit with 1 (`JoinedDayCheckTest`). They omit no row, because
no other date has them. A first version took a late seal as evidence, and a model that tested recovery made it refuse a new
cluster's first day.

**Still open:** a joined file whose inner close expired no order. That close stored no record, and the next one overwrote its time and
position in the state. It used up one OrderID, as other cancel barriers do. Its rows' times do not decide either, because a day with
no close also spans dates. So a history with that close and one without it can give the same file.
`archivesDayThatVersionOneClosedAfterActivationByEarlierRelease` is expected to fail.
