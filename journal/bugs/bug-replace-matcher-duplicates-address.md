# `replace-matcher` accepted another node's address

Found by a model that tested the operator's tools, by reading.

## How it showed

The command told the running nodes the address, and wrote a cluster.toml that no node or command could read.

## Cause

It did not validate the rewritten file, as `add-gateway` does.

## Fix

It validates the result before it tells any node.

## Test

`StoppedClusterTest.refusesMatcherHostThatDuplicatesAnAddress`.
