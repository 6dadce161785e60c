# `force-recovery` through a leader printed a wrong time, or recorded nothing

Found by a model that tested the operator's tools.

## How it showed

After two starts of a restored directory, the printed time was that of the first start, after the lost trades. On a copy
from before an earlier `resume`, the command exited with 4, and IDs were issued again.

## Cause

The time was that of the last entry at the process's start. The command took any suspension for its own.

## Fix

The time is that of the last entry that a gateway caused, since none runs between the restore and the command. If no
such entry follows the snapshot, it is the snapshot's. An earlier suspension no longer stops the command.

## Test

`DataLossScenarioTest.datesTheLossThroughALeaderBeforeTheRestoredDisksWereStarted` and `RestoredCopyTest`. Both cases of
the tester's script hold.

## Cost

A repeated command waits 10 s for a new note.

## A snapshot after the restore

A model that tested this fix took a snapshot on the restored disks and restarted them, and got the time of that snapshot.
From cluster version 4 the state holds the time (`DataLossRecoveryTest.keepsTimeOfLastGatewayEntryInSnapshot`). The state
of an earlier version has no room for it, so `docs/backup.md` says to take no snapshot of such a copy before the command.
