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
