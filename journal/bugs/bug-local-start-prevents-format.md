# `local start` before the first `local up` left the cluster unformatted

Found by a model that tested the operator's tools.

## How it showed

After `init` and `local start`, `local up` formatted nothing, so no leader was ever elected.

## Cause

The early node wrote a replacement's identity, and `local up` formats only if no directory has an identity.

## Fix

`local start` leaves `local.unformatted` if no node has a data directory. The first `local up` then stops the nodes, and
formats all directories unless one of them has since been formatted or has joined a cluster. Formatting in `local start`
was rejected: on a replaced host it must start a replacement.

## Test

`StoppedClusterTest.formatsAfterNodesWereStartedWithoutData`.

## Cost

The first `local up` restarts such nodes.
