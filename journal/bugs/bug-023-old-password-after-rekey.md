# The old password worked at a gateway that had missed a rekey

Found by a model that tested limits and security, and by one that tested upgrades.

**How it showed.** A Logon with the old password, sent to a paused gateway, was accepted when that continued.

**Cause.** Only the gateway checked the password, once, against its own copy of the definitions.

**Fix.** The Logon carries the version of that copy. If the session's definition is newer, the matchers have it submitted
again, and the gateway authenticates it anew whenever its copy has changed.

**Test.** `RefusedLogonScenarioTest.refusesTheOldPasswordAtAGatewayThatMissedTheRekey`.

**Cost.** A new field of Logon. The matchers check it from cluster version 4.
