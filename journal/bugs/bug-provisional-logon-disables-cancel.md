# A provisional Logon at a lost gateway disabled cancel-on-disconnect

Found by a model that tested the fixes of Logons and resets.

**How it showed.** A moved session's new gateway was killed just before its Logon reply. The absent broker's order traded
after the reconnect timeout.

**Cause.** The [provisional Logon](bug-050-unanswered-logon-cancels-orders.md) introduced it. The gateway's loss spared the
session because it was moving, and the deadline because it was logged on.

**Fix.** The deadline spares only a session whose gateway is not lost.

**Test.** `UnansweredLogonPropertyTest.cancelsAtTheReconnectTimeoutIfTheGatewayIsLost`.

**Cost.** None.
