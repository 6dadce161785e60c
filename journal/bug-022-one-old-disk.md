# One old disk that nothing exposes

Found by a model that read the project's history. One half is fixed, and one is open.

## An operator's command that no gateway saw: fixed

**Cause.** Two of three matchers commit a command while every gateway is stopped. One of the two is restored from an earlier
copy, and the other is down. The gateways return from their clean stop and vouch for the remaining two, which lack the command.
The leader had confirmed it, because it reached no gateway.

**Fix.** It confirms without a gateway or a spare copy only after a forced recovery, whose steps run `apply-config` before the
emptied gateways start.

**Test.** `RecoveryGateTest.confirmsNoEntryOfBareMajorityWhileEveryGatewayIsStopped`.

**Cost.** With a bare majority and no gateway, a command takes effect but times out.

## A just-formatted disk beside a member that never ran: open

Matchers 0 and 1 serve, and 2 never runs. Then 0 is down, 1 is restored to its just-formatted state, and 2 starts. Unless a gateway
reports a commit, 1 and 2 elect a leader of an empty venue.

No rule can prevent that while a new cluster may start with a bare majority. In the first start of 1 and 2 with 0 absent, both
have the same bytes on disk and receive the same messages as here, so they must act alike. So the bug is open
as a trade-off, not because no fix exists. Two changes were considered:

| change | why not |
| --- | --- |
| The first start needs all three matchers, or `confirm-disks` | It ends the bug, but a majority of a new cluster would no longer serve. |
| Format IDs are drawn at the first start | 1 and 2 become another cluster, which stops the running gateways that today make them wait. |

`RecoveryGateTest.waitsWithFormattedDiskBesideMemberThatNeverRan` is expected to fail.
