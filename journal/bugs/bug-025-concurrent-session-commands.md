# Concurrent `sessions disable` and `rekey` undid each other

Found by a model that tested upgrades and daily operation, and by one that tested limits and credentials.

## How it showed

Both exited with 0. Afterwards the session was enabled, or had its leaked password again.

## Cause

Each read the whole definition, changed one field, and committed all of it.

## Fix

A command carries the revision of the definitions that it has read, from the matcher that also serves its listing. The
engine answers `STALE_REVISION` if that has changed, and `RowEditor` then reads again. The
[lock](bug-016-lost-csv-rows.md) alone would cover only one directory. One revision for all rows needs no state per row,
and also tells `apply-config` that its files are behind.

## Test

`ConcurrentCommandsTest.repeatsEditThatCommandInAnotherCopyHasOvertaken` and
`concurrentCommandsEqualSerialOrderInClusterAndFiles`.

## Cost

Concurrent commands on different hosts repeat their listing even if they concern different rows. The check begins with
cluster version 4.
