# `can-stop` ignored the real backup after `add-gateway`

Found by a model that tested outages and drains, and by one that tested upgrades.

## How it showed

With gateway-0 down, `can-stop gateway-2` exited with 0, and its drained sessions could log on nowhere.

## Cause

It took the backup from the current ring of gateways, while `brokers.csv` kept the earlier one.

## Fix

It also requires the other gateway of each session's row in `brokers.csv`. If a logged-on session has no usable row,
every other gateway must accept Logons. The drain's preload and `retire-gateway` use the row too. Reassigning the rows
in `add-gateway` would have made the file differ from the brokers' engines.

## Test

`CanStopCommandTest.approvedStopOfGatewayStrandsNoSession`, on 5,000 seeds.
