# A move that waited over 10 s did not move its session

Found by a model that tested stock FIX engines.

**How it showed.** The Logout of `sessions move` followed a resend after 13 s. The old gateway accepted the Logon that came 0.2 s later.

**Cause.** The 10 s in which that gateway refuses the first Logon counted from the command.

**Fix.** They count from the end of the connection.

**Test.** `CountedLogoutScenarioTest.refusesTheFirstLogonAfterAMoveThatHasWaitedOver10Seconds`.

**Cost.** None.
