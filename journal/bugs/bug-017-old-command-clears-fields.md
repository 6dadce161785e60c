# A command of an earlier release narrowed a venue-wide drop copy

Found by a model that tested upgrades and daily operation, and by one that tested matching.

## How it showed

After `sessions rekey` of fbf729a, a session with `drop_copy=venue` got only its own firm's reports.

## Cause

The command wrote the whole definition back in its own schema version, and the absent fields read as false.

## Fix

The leader refuses a definition whose schema version is below the active cluster version. That also covers the fields of
later versions, and the commands of 0fc5799f, which check no [revision](bug-025-concurrent-session-commands.md). Keeping
each absent field would have needed one guard per field, and the old command would still have rewritten the CSV row.
Nothing enters the log, so no replay changes.

## Test

`ConcurrentCommandsTest.refusesDefinitionOfEarlierRelease`.

## Cost

After the activation, an operator's host that missed the upgrade cannot change sessions or instruments. Its other
commands, the kill switch among them, still work.
