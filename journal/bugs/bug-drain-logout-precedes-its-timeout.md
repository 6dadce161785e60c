# Cancel-on-disconnect fired at once after the Logout of an unfinished drain

**Found by** a model that tested the FIX clients' side.

**Symptom.** A gateway that had just lost the matchers sent a drain's Logout. The Logon at the backup found the day
order cancelled.

**Cause.** The Logout was released from the journal, so the matchers lacked its reconnect timeout.

**Fix.** A record with the timeout is committed before the Logout is sent. If the connection ends without that Logout, its closing
record withdraws the timeout.

**Tests.** `DrainCrashScenarioTest.keepsOrdersUntilTheLogonIfTheDrainStartedWithoutAMajority`, and in `GatewayLossScenarioTest`
`firesAtOnceIfTheBrokerLeavesBeforeTheLogoutOfADrain` and `finishesADrainOnlyOnceItsReconnectTimeoutsAreCommitted`.
`DrainCrashScenarioTest.cancelsOrdersWithoutTheReconnectTimeoutIfTheCrashPrecedesTheLogout` is expected to fail: the order rests for
the timeout of 30 s, and for 3.1 s without the drain.

**Why no design avoids that wait.** Take two runs in which the gateway's host dies for good, just before and just after its write of the
Logout. No other node has received anything in between, and the broker stays away in both. So the matchers cancel at the same time in both:
late in the first run, or early in the second. Only the second is forbidden ("and not before"). The window is one commit's reply, and it
cannot be shorter, because the commit must precede the write.

**Cost.** A drain or move logs nobody out while its gateway has no leader. If the gateway dies between the commit and the Logout,
cancel-on-disconnect waits for the timeout too. From cluster version 4.
