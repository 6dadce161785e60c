# A shutdown sent a drain's Logout whose timeout was not committed

**Found by** a model that read the code for drains.

**Symptom.** A drain began as its gateway lost the matchers, and the gateway was then stopped. The broker got the drain's Logout, which
promises the reconnect timeout, although no matcher had that timeout. On real processes, 52 of 100 sessions then found their order cancelled.

**Cause.** A shutdown sent every announced Logout at once, and so skipped [the wait for its commit](bug-drain-logout-precedes-its-timeout.md).

**Fix.** Such a session gets the shutdown's Logout, like one whose drain has not begun.

**Test.** `DrainCrashScenarioTest.sendsNoLogoutOfADrainAtAShutdownUnlessItsTimeoutIsCommitted`.

**Cost.** None. Under cluster version 3, only the record that closes the connection starts the timeout, so a gateway that stops in an outage after
the Logout still loses it. The matchers of 0fc5799f apply that rule, and so it ends only with the upgrade.
