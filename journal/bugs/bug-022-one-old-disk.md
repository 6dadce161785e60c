# One old disk that nothing exposes

Found by a model that read the project's history. It has two halves.

## An operator's command that no gateway saw

**Cause.** Two of three matchers commit a command while every gateway is stopped. One of the two is restored from an earlier
copy, and the other is down. The gateways return from their clean stop and vouch for the remaining two, which lack the command.
The leader had confirmed it, because it reached no gateway.

**Fix.** It confirms without a gateway or a spare copy only after a forced recovery, whose steps run `apply-config` before the
emptied gateways start.

**Test.** `RecoveryGateTest.confirmsNoEntryOfBareMajorityWhileEveryGatewayIsStopped`.

**Cost.** With a bare majority and no gateway, a command takes effect but times out.

## A just-formatted disk beside a member that never ran

Matchers 0 and 1 serve, and 2 never runs. Then 0 is down, 1 is restored to its just-formatted state, and 2 starts. Unless a gateway
reports a commit, 1 and 2 elected a leader of an empty venue.

No rule can prevent that while a new cluster may start with a bare majority. In the first start of 1 and 2 with 0 absent, both
have the same bytes on disk and receive the same messages as here, so they must act alike.

**Fix.** Empty logs are no longer an exception to the recovery gate. Drawing the format IDs at the first start was considered
instead: 1 and 2 would become another cluster, but that would stop the running gateways that make them wait.

**Test.** `RecoveryGateTest.waitsWithFormattedDiskBesideMemberThatNeverRan`.

**Cost.** The first start needs 3 of 3, 4 of 5 or 6 of 7 matchers, or `confirm-disks`.

## On a cluster

With 0fc5799f, `instruments halt` exited with 0 and was then lost, and the two empty logs elected a leader. With the fixes, the halt exited with 3.
The empty logs waited, and the acknowledged order was there once the third matcher had returned.

## After a forced recovery

A model that tested the operator's tools read that the exception for a forced recovery lasted as long as the process. On a cluster that had
served for 10 s since one, the halt again exited with 0 and was lost. The exception now ends once a gateway has been linked for 5 s, and the halt
exited with 3. The test is `RecoveryGateTest.confirmsWithoutGatewayAfterForcedRecoveryOnlyUntilOneHasServed`.
