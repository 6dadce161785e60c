# A gateway refused orders on a link that delivered in bursts

**Found by** a model that tested [the fix for outdated statuses](bug-outdated-status-grants-window.md), which caused it. No release had it.

**Symptom.** A gateway's links had a delay of 40 ms each way, and stalled for 320 ms after each 30 ms. Three orders in four got 380=4 under a
healthy leader.

**Cause.** Each stall made the gateway wait for an echo. That echo arrived only after the next stall, which required a later one.

**Fix.** A status whose echo is less than 750 ms old is never outdated. The leader withdraws its window after 1 s without a batch, and even an
idle gateway sends one every 250 ms.

**Test.** `GatewayPartitionScenarioTest.acceptsOrdersOnLinksThatDeliverInBursts`; `acceptsOrdersBetweenShortPausesOfTheGateway` covers the same
pattern of pauses. On real processes, stalls of 320 ms and 500 ms now cause no reject.

**Cost.** None. A link that keeps stalling for about 700 ms or more, and delivers for less than a round trip in between, still grants no window.
Its statuses cannot be told from those of an outage.
