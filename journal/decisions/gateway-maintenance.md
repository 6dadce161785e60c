# Draining, adding and retiring gateways

## Problem

On fbf729a, a round of gateway patches rejected orders, fired cancel-on-disconnect and left the sessions split 20, 10 and 0.
No gateway could be added without restarting the matchers, and a dead one could not be removed.

## A drain

| cause | change |
| --- | --- |
| The gateway ignored input after its Logout. The broker resent it, and a resent order is refused. | Valid requests up to the broker's Logout execute, and their reports follow the next Logon. |
| The closing record fired cancel-on-disconnect. | It carries a timeout in log time, which survives failovers and restarts. |
| The Logon reply waits for the session's orders, which pending notices need. | The next gateway preloads them, and sessions leave 4 ms apart. |

An order that an engine numbers while it is logged out is still refused, because the interface requires that of every
resent order.

Replying to the Logon before the load would have been simpler than preloading. It was rejected: an outage in that window
would leave requests without a true pending notice. A refused replace adds a ClOrdID without a report, so a preload counts only
if [no refusal came in between](takeover-preload.md#the-preload).

`holdfast bench gateway-drain`, in ms. The brokers' own delay was 120 in each run: 50 ms before each of two connection
attempts, and their timers. Each row is one run, and none had a refusal or a violation. The first two shared the machine.

| run | worst wait in a drain | in a rebalance | longest time logged out | median |
| --- | --- | --- | --- | --- |
| 2 gateways, 666 sessions, 333,000 resting, 12,000/s, without preloading | 677 | 163 | 660 | 125 |
| The same with preloading | 164 | 132 | 180 | 122 |
| 12 gateways at the venue's size, on 32 cores | 268 | 384 | 379 | 123 |

In the third run 22 of the 24 steps stayed below 161 ms. The other two each held a leader change. A preload then subscribed
again only after 200 ms, because a new leader streams to the owner unasked only if the session has no subscription. The
leader now subscribes the owner first, and the preload follows within 10 ms. That this was the cause is inferred from the
times in the logs, and the run has not been repeated since, so the target of 221 ms is not yet shown to be met.

## Drains in the seeds

At first the seeds with drains had no session with cancel-on-disconnect, and retired a gateway only if no broker failed back.
They [now have both](strict-checks.md#drains-and-retirements).

## Membership

A newer gateway dials the older ones, and all dial the matchers, so no node needs a new gateway's address. The membership is
a count and a set of retired IDs. Both only grow, so cluster.toml, the log and the gateways' reports merge without an order.

- **Gateways report the count.** A matcher restored from an old machine image has an old cluster.toml too. It would otherwise
  fence the gateways that it knows, and miss a commit that only the new one has seen.
- **Gateways cannot report a retirement,** or one could remove the other witnesses.
- **A retirement needs cluster version 3, which the dead gateway blocks.** A leader that must refuse the command stops waiting
  for that gateway, activates the version, and accepts the command's second attempt.
- **The table stays in cluster.toml.** With gaps, deleting the last table would free its ID for reuse.

## Checks of the tests

These changes were undone in one copy, and each named test failed there.

| undone | test |
| --- | --- |
| Requests after the Logout, and the deferred cancel | `DrainScenarioTest`, `MaintenanceTest.patchesGatewayAndMovesItsSessionsBack` |
| The preload's check of local messages | `DrainScenarioTest.knowsReplaceThatWasRefusedDuringThePreload` |
| The witnesses following the membership | Two tests of `GatewayMembershipScenarioTest` |
| The budget of file descriptors | `MaintenanceTest.keepsFileDescriptorsForItsOwnFiles` |

## The latest measurement

A second run of `holdfast bench gateway-drain`, at 0d1bfe7, had a worst wait of 148 ms in the drains, which meets the target. Moving the
sessions back had 375 ms, and was not traced.
