# Open: a Logon that is interrupted just after its acceptance has an effect

Found by the model that fixed the [unanswered Logons](bug-050-unanswered-logon-cancels-orders.md).

**How it showed.** In the simulation only. A gateway dies between the commit that accepts a Logon with 141=Y and the reply:
the session is reset. A valid Logon at the backup loses its gateway after the handover has begun: the connection at the
primary is closed.

**Cause.** The commit and the write to the socket cannot be atomic. The matchers cannot tell a dead gateway that has written
the reply from one that has not. And an exact reply needs the old connection to have ended first.

**What was considered.** Holding the reply for one more commit only moves the window behind that commit. Deciding by the
broker's next MsgSeqNum fails when the old and the new numbers are close, and undoing a reset that the broker saw would
resend wrong messages. So in doubt the reset stands, as if the reply had been lost in the network.

**Test.** `UnansweredLogonPropertyTest.resetsNothingIfTheGatewayIsLost` and
`RefusedLogonScenarioTest.keepsTheLiveConnectionIfAValidLogonFailsDuringTheHandover`, both expected to fail.

**Cost.** The first window lasts from the second commit of a Logon until its open orders are loaded.
