# After a restore from before `add-gateway`, held cancels missed the backup gateway

Found by a model that tested the operator's tools.

## How it showed

A cancel got its notice at the third of four gateways, which then died. At the broker's backup, the first gateway, the
order was open.

## Cause

[Copies go to every gateway](bug-copies-miss-backup-after-add-gateway.md) only once the log has changed the membership,
and the restored log had not.

## Fix

From cluster version 4, a recorded loss counts as such a change.

## Test

`CopyHolderScenarioTest.copiesToTheBackupOfAMembershipThatAForcedRecoveryHasLost`. The tester's script holds.

## Cost

After a forced recovery, every gateway stores every copy.
