# Two `add-gateway` commands added the same ID

Found by a model that tested upgrades and daily operation.

## How it showed

Both printed "Added gateway-1", and the later one overwrote the first host and its key.

## Cause

The ID came from `cluster.toml` as it was at the command's start, and the engine answered OK for an ID that existed.

## Fix

The [lock](bug-016-lost-csv-rows.md) is taken before `cluster.toml` is read. For two copies of the configuration, the
engine keeps a hash of each added gateway's address, and refuses the ID to another address. A repeat with the same
address still succeeds. `add-gateway` and `retire-gateway` now write `cluster.toml` last, so one that is interrupted can
be repeated.

## Test

`ConcurrentCommandsTest.givesEachAddedGatewayItsOwnId`.

## Cost

One field and one state region in cluster version 4.
