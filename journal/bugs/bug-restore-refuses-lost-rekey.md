# `apply-config` refused a rekey that the restore of a version 3 backup had lost

Found by a model that tested the operator's tools.

## How it showed

Step 5 of the forced recovery exited with 4, and the old password logged on until `--overwrite`.

## Cause

A rekey before cluster version 4 writes no revision, so the files did not count as ahead of the cluster.

## Fix

While trading is suspended after a loss and the cluster has no revision, a changed password is no conflict.

## Test

`RestoredCopyTest`. The tester's script holds.
