# A Logon that is interrupted just before its reply has an effect

Found by the model that fixed the [unanswered Logons](bug-050-unanswered-logon-cancels-orders.md).

**How it showed.** In the simulation. A gateway dies between the commit that accepts a Logon with 141=Y and the reply: the
session is reset. A valid Logon at the backup loses its gateway after the handover has begun: the connection at the primary is
closed.

**Cause.** From the acceptance on, the matchers had to assume that the reply was written, although it waits up to 2.5 s for the
session's orders.

**Fix.** Once nothing else delays the reply of a reset, the gateway commits `REPLYING`, and writes the reply when it learns of
that. Until then the next Logon undoes the reset. The window is now the one message from the leader to the gateway.

**Why that window cannot close.** Take two runs in which the gateway loses power and its disk. In the first it does so just
before its write to the socket, and in the second just after. It has sent the other nodes the same messages in both. Let the
session's old numbers be 2 on both sides. The first broker continues them, and the second continues from its reset, so both log on
with 34=2 and 789=2. The venue must keep the old numbering for one and the new for the other, with the same input. Larger old
numbers do not help, because a gateway that is cut off may exchange any number of messages after its reply. Undoing a reset that
the broker saw would resend wrong messages, so in doubt it stands, as if the reply had been lost in the network.

**Why the other connection must close.** Take two runs that differ only at the instant of the backup's write to its socket. In the first,
the backup is cut off from all nodes, writes the reply and serves the broker. In the second it loses power and its disk before the write.
The primary and the matchers get the same messages in both. In the first they must end the old connection: otherwise one session has two
connections, whose requests execute under the same inbound numbers, and the old one continues below a reply that is numbered above all
before it. So they end it in the second too. A further exchange before the write only moves that instant, and skipping the lease only lets
the close follow the acceptance instead of preceding it by one commit.

**Test.** `UnansweredLogonPropertyTest.resetsNothingIfTheGatewayIsLostBeforeItCouldReply`. Its `resetsNothingIfTheGatewayIsLost`
and `RefusedLogonScenarioTest.keepsTheLiveConnectionIfAValidLogonFailsDuringTheHandover` are expected to fail.

**Cost.** The reply of a reset waits for a third commit.
