# An isolated gateway with a full disk lost its held cancels in a crash

**Found by** a model that read the project's history and documents.

**Symptom.** A cancel got its notice while no other node was reachable and the disk was full. After a restart it had no
outcome.

**Cause.** A journal that cannot grow is bypassed, and the notice left from memory.

**Fix.** A gateway preallocates `held-reserve.v1`, and writes held requests there before their notices while the journal is
bypassed. The next process submits them again. A separate file leaves the journal's format and its rules for damage as they
are, and needs no room for the notices.

A lost disk also lost cancels although another node had been in reach. A node that linked later got the earlier copies only up to
1 MiB, and none after a restart of the gateway, and only the two neighbouring gateways got any. Now the gateway reads the requests that
no node has confirmed back from its journal, and sends them while it has no leader. If neither a matcher nor a neighbour answers, every
linked gateway gets the copies.

**What remains, and why no design avoids it.** Let no other node store anything from the gateway between the cancel and the loss
of the gateway's disk. Compare that run with one in which the broker sent a Heartbeat under the cancel's number. Afterwards every node has the same
state in both, and a broker that resets or gap-fills sends the same messages in both. So the venue acts alike in both, and either the
cancel has no outcome or an order is cancelled unasked. The gateway cannot withhold the notice, which is due within 2 s. The
broker is asked for the cancel at its next Logon, and a resend of it is applied. A copy-on-write file system may refuse the overwrite.

**Tests.** `JournalFaultsTest.commitsTheCancelsThatItHeldOnAFullDiskAfterAPowerLoss`,
`CopyHolderScenarioTest.copiesToAnotherGatewayIfNeitherAMatcherNorANeighbourRuns`, and in `HeldCopyScenarioTest`
`keepsTheCancelsOfAnIsolatedGatewayWithAFullDisk` and `copiesAnyBacklogToANodeThatStartsLater`.
`keepsTheCancelOfAnIsolatedGatewayThatLosesItsDisk` is expected to fail.

**Cost.** A new file of 8 MiB on each gateway, which earlier releases ignore. A gateway that restarts in an outage sends its copies
again, so they take their space twice.
