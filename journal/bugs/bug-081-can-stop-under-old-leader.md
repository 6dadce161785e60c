# `can-stop` counted a cut-off follower while the leader ran fbf729a

Found by a model that tested upgrades and daily operation.

## How it showed

`can-stop matcher-1` exited with 0 while matcher-2 was cut off, and the stop caused an outage.

## Cause

That leader does not report its healthy followers, and the absent field read as all of them.

## Fix

Under such a leader, a follower counts only if a second status shows the leader's term, a log that has reached the
leader's earlier commit index, and no note. Refusing every stop would have blocked the documented upgrade.

## Test

`CanStopCommandTest.countsOnlyCurrentFollowersOfLeaderThatReportsNone`.

## Cost

One more round of status queries.
