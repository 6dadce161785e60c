# `can-stop` approved a gateway that it could not reach

Found by a model that tested outages and drains.

## How it showed

With the path to its admin port cut, the only serving gateway was approved.

## Cause

No answer was taken for a stopped gateway.

## Fix

That rule is gone: an unreachable gateway is checked like a running one.

## Test

`CanStopCommandTest.approvedStopOfGatewayStrandsNoSession`.

## Cost

A gateway that really is stopped gets exit code 4 while its neighbour is down.
