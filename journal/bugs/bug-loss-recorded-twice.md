# One forced recovery recorded its loss twice

Found by a model that tested the operator's tools.

## How it showed

In two of three restores after load, the first leader was replaced at once, and `force-recovery` printed the time of the
command as that of the last surviving entry. A forced matcher that was paused until an election after `resume` made that
election suspend trading and stop the gateway.

## Cause

A candidate recorded a loss whenever a forced member had not yet followed a leader, although its own log had that entry.

## Fix

A member's status names the command that forced it. A forced member notes the commands that it knows when it sees its
first leader, and records no loss for those once its log has reached that leader's term. Comparing terms alone was
rejected: an empty member's term can be below the surviving log's, and no loss would be recorded. A candidate that has
restarted since, or was never forced, still records the loss again, which is the safe side.

## Test

`DataLossScenarioTest.recordsTheLossOnceAlthoughAForcedMatcherReturnsLate`. Both cases of the tester's script hold.

## Cost

One field in the matchers' status message.
