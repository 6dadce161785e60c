# Format IDs

## Problem

A cluster was formatted again, with the same `cluster.toml`, while one matcher was down. Both logs begin with term 1, so
when that matcher returned, Raft took its entries for the new cluster's and counted them toward a majority. With a higher
term it was elected, and the others stopped with the advice to empty themselves. A gateway's old witness file kept the new
cluster from electing, and its journal and held cancels were meant for other orders.

`format` runs on each node alone and offline, so it cannot write an ID that the nodes share.

## Options

| option | outcome |
| --- | --- |
| A new `cluster_id` for each format | Rejected. It is what the operator forgot. |
| Compare the times of formatting | Rejected. Hosts are formatted hours apart, on clocks that may be wrong. |
| The first leader commits a random ID | Rejected. A member holds entries before it knows that the ID is committed, so a different ID proves nothing yet. Old data that arrives before the first election wins it. Every Raft and gateway message would need the check. |
| Each matcher gets a random ID, and a node stores those of a majority | Chosen. Two majorities share a matcher, so two clusters always conflict, with no agreement protocol. One check in the handshake covers every kind of link. |

## Details

- **A conflict separates; a shared ID does not unite.** An old member can learn the ID of a new one that it had never met.
- **Only a majority binds.** A draft let an empty directory adopt the IDs of the first peer, or of any peer after a
  timeout. A replacement and the old matcher would then be a majority that tells the last good disk to empty itself.
- **Unbound matchers still link to a minority,** in memory only, because a forced recovery needs that. The gate cannot open
  on such links by itself: a majority of intact logs is also a majority of IDs. A gateway gets no link to a matcher before
  both ends are bound, since a witness report would outlast the link.
- **An unbound gateway links to other gateways.** At first it did not, so one that started on an empty disk during an outage
  held no copies, and seed 6104911 lost held cancels. A copy from another cluster has no effect, because it names the random
  ID of a Logon that this cluster never saw.
- **Released directories all have the same constant IDs.** So their identity files stay at version 2, a rollback works,
  and any cluster that is formatted from now on conflicts with them.
- **The hello announces the IDs in four bytes of its nonce,** which keeps 96 random bits. A new wire version would have
  ended rolling upgrades. The cluster version was no signal either: fault tests lower it on nodes that have IDs.
- **The verdict is a message.** If a refusal only closed the connection, the other end would see a link open and close,
  and each new link voids the leader's acknowledgements. It costs one more round trip per link.
- **The IDs have a checksum.** They follow the proof and precede the frames, so nothing covered them. In seed 9517888, flipped
  bits made three peers look foreign, and the leader stopped with the advice to move its data aside.

## What remains

A formatted matcher whose earlier ID the old member never learned looks like a member that starts late. If those two meet
first in a cluster of three, they continue the old cluster, behind the recovery gate.
