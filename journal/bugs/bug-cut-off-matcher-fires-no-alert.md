# A cut-off matcher fired no alert

Found by a model that tested the operator's tools and runbooks.

## How it showed

One matcher of five was 24,070 entries behind, and a real Prometheus had no alert pending.

## Cause

It stayed `follower`, and its lag metric used its own stale commit index.

## Fix

The gauge `holdfast_matcher_stalled` exports what `/ready` already knew, and `HoldfastReplicaLags` reads it.

## Test

`OperatorTest.aCutOffFollowerExportsThatItHasStalled`.
