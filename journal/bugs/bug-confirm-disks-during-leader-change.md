# `confirm-disks` and `force-recovery` took a leader change for a cluster without a leader

Found by CI, in `BareMajorityTest`.

## How it showed

A repeated `confirm-disks` on a serving cluster exited with 3 ("no matcher is recovering") instead of 4. Both running
matchers had answered as followers.

## Cause

The guard of both commands sampled the matchers once. A sample within a leader change shows no leader. By reading, with
a matcher that was recovering at that instant, either command would have opened its gate in a healthy cluster.

## Fix

`ClusterStatus.waitForElection` repeats the sample while a majority votes and none leads, for up to 5 s.

## Test

`ClusterStatusTest`. The race itself is a few milliseconds wide, and was not reproduced on real processes.
