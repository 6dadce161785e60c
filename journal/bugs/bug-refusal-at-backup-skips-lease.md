# A refused Logon at the backup skipped a lease in a healthy cluster

Found by a model that checked its record of requests against the promises.

**How it showed.** A standby engine's too-low Logon at the backup got a Logout with 34=5000003. The logged-on engine reconnected to the primary before it sent another
message, and its reply had 34=5000004. No message was lost.

**Cause.** The Logon was refused without asking the session's gateway for its numbers, so the Logout lay above the lease. Only
[a later message on the open connection](bug-refused-logon-skips-lease-later.md) showed that another engine had got it.

**Fix.** The outcome `REFUSAL_PENDING` asks that gateway, as for [a handover](bug-049-refused-logon-disconnects-session.md). It sends a Heartbeat and declines, and the
Logout gets the Heartbeat's number. Only if it does not answer is the Logout above the lease. Such a Logon does not poll for held requests or let a copy pass a gap.

A declined handover had a related fault: its Logout took no number, so the next fill had it, and an engine that had left the connection skipped that fill. Both now take one path.

Two designs were rejected. Taking no number has that fault. Taking one without a Heartbeat gives the logged-on engine a gap, and so a ResendRequest, for each attempt of a standby.

**Test.** `SequenceRepairScenarioTest.skipsNoLeaseIfTheBrokerReconnectsDirectlyAfterARefusalAtTheBackup`,
`CountedLogoutScenarioTest.deliversTheFillsThatAHealthyGatewayWroteToAnAbandonedConnection`, and `numbersTheLogoutLikeAHeartbeatOfTheLiveConnection` and
`skipsNoLeaseIfTheLiveConnectionEndsDuringTheRefusal` of `RefusedLogonScenarioTest`. On real processes, a session sent 142,520 orders across 807 refusals and three
leader kills. It had no gap, and no Logout lay above the lease.

**Cost.** Such a refusal takes three commits instead of one, and up to 1.5 s if the other gateway is reachable but slow. The Logout and the Heartbeat, on two connections, share a number.
