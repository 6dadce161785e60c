# A refused Logon at the backup skips a lease in a healthy cluster

Found by a model that checked its record of requests against the promises. It is open.

**How it shows.** A standby engine's too-low Logon at the backup gets a Logout with 34=5000003. The logged-on engine reconnects to the primary before it sends another
message, and its reply has 34=5000004. No message is lost.

**Cause.** The Logon is refused without asking the session's gateway for its numbers, so the Logout lies above the lease. Only
[a later message on the open connection](bug-refused-logon-skips-lease-later.md) shows that another engine got it.

**Fix.** None was attempted. A reachable owner would have to number that Logout, which adds a round trip and a timeout to every such refusal.

**Test.** `SequenceRepairScenarioTest.skipsNoLeaseIfTheBrokerReconnectsDirectlyAfterARefusalAtTheBackup` is expected to fail.
