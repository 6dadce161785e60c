# `replace-matcher` pinned an IP address

Found by a model that tested upgrades and daily operation.

## How it showed

After the new host's name got another address, its matcher stayed `recovering`.

## Cause

The command sent the address that it had resolved, and the nodes kept it until their restart.

## Fix

It sends the name, which the nodes look up for each connection attempt, like those of `cluster.toml`. A node of an
earlier release still gets the address.

## Test

`HostEnvironmentTest.nodesFollowAddressOfReplacedMatchersHostName`.
