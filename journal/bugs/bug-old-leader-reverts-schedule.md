# A matcher that had not restarted yet restored the old close time

Found by a model that tested the operator's tools and runbooks.

## How it showed

`close_time` was postponed by an hour, and a restarted matcher led with it. After the next leader change the day closed
at the old time, and day orders expired early.

## Cause

Each leader committed the settings of its own start.

## Fix

`DefineVenue` carries the start time of its matcher, in the agreed time, and a leader that started earlier leaves the
settings alone. It still proposes an entry when the committed close is due. The simpler rule, that a matcher stops
proposing once it has seen its settings in the log, could leave a cluster on a schedule that no `cluster.toml` has any
more.

The start time is the agreed time less the uptime, so a majority's clocks that step forward during the restart still let
the old settings return.

## Test

`LeaderTasksTest.aLeaderThatHasNotRestartedKeepsTheNewScheduleAndClosesByIt`.

## Cost

One field and one state region in cluster version 4.
