# After a restore, `apply-config` undid later commands again

Found by a model that tested the fixes of the operator commands.

## How it showed

The master copy had revision 4, and the restored cluster 0. A rekey, a disable and a halt then ran on another copy, and
the master's next `apply-config` undid all three.

## Cause

[Revisions](bug-016-lost-csv-rows.md) rose by one, so the cluster used the lost numbers again, and the master still
counted as ahead.

## Fix

A new revision is at least the operator's clock in milliseconds. An `apply-config` from a copy that is ahead also raises
the revision if no row differs, which needs no clock.

## Test

`ConcurrentCommandsTest.copyWithLostRevisionUndoesNoLaterCommand`.
