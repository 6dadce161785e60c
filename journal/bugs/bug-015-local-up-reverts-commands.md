# `local up` reverted a confirmed command

Found by a model that tested upgrades and daily operation.

## How it showed

A symbol that was halted, and a session that was disabled, while `local up` waited for a gateway traded again
afterwards.

## Cause

`local up` read the CSV files before its wait, and committed their differences from the cluster after it.

## Fix

It reads them after the wait, under [the lock and the revision](bug-016-lost-csv-rows.md) that `apply-config` uses.

## Test

`ConcurrentCommandsTest.localUpKeepsHaltThatIsConfirmedWhileItWaits`.
