# Bug 194: `sessions list` showed a crashed gateway's sessions as logged on

Found by a model that tested the running of the market.

**Symptom:** `logged_on` stayed true after a gateway's crash, and `sessions rebalance` asked the dead gateway.

**Cause:** The listing sent the session's row, which a lost gateway never closes.

**Fix:** SessionInfo has `ownerLost`, which the listing and the moves use. `can-stop` does not, since a gateway that is cut off may still serve its sessions.

**Test:** `OperatorTest.listsTheOwnerOfASessionAsLostAfterItsGatewayHasCrashed`.
