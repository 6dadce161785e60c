# A gateway that missed a disable kept the session logged on

Found by a model that tested the fixes of credentials.

## How it showed

`sessions rekey`, `disable` and `enable` ran while a gateway was paused. The connection with the leaked password went on
trading.

## Cause

A gateway gets only each session's latest definition.

## Fix

The definition carries the version of the session's last disable, and the gateway logs the session out when that has
risen.

## Test

`ConcurrentCommandsTest.gatewayThatMissesDisableBeforeEnableStillLogsTheSessionOut`.

## Cost

One field, and one unused column of the directory, in cluster version 4.
