# A stalled event loop fired no alert

Found by a model that read the code for its assumptions about the JDK and Linux.

## How it showed

`/metrics` kept serving the last values, so the node stayed `up`, and a stalled leader masked `HoldfastNoLeader`.

## Cause

Other threads serve the scrape, and only the probes looked at the loop's last iteration.

## Fix

The scrape fails after a stall of 5 s, so the existing rules fire. Two rules on cluster-wide gauges now read the leader
alone.

## Test

`MonitoringServerTest.failsScrapeWhileEventLoopIsStalled`.
