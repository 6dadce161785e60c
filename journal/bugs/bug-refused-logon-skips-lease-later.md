# A refused Logon made a later reconnection skip the lease

Found by a model that tested the FIX session layer, and by one that checked its record of requests against the promises.

**How it showed.** Without a fault, a too-low Logon at the backup was refused while the session was logged on. The session logged out with
34=4, and its next reply had 34=5000006.

**Cause.** The refusal's Logout is numbered above the lease, because the other gateway may be lost. The next reply always passed it.

**Fix.** Once the open connection records a further session message of the broker, that Logout takes no number, as for any session that is
logged on. Numbering it without the lease was rejected: if the gateway has just died, the broker counts that Logout and misses the report
that takes its number.

**Test.** `SequenceRepairScenarioTest.skipsNoLeaseForALogonThatWasRefusedBesideALiveConnection`.

**Cost.** The next reply is then below that Logout. If the gateway is lost later, a takeover's reply can have that Logout's number, as a model that tested
the fixes showed. Only the other engine has seen that Logout, so this was left.
