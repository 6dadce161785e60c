# A backlog got a Logout for its SendingTime

Found by a model that read the flow control.

**How it showed.** With a tolerance of 9 s, the gateway left a session unread for 12 s. The broker's backlog took 3 s to arrive, and
got a Logout.

**Cause.** The check allowed for back pressure only until 1 s after its end.

**Fix.** It allows for the connection's last period of back pressure and its longest earlier one.

**Test.** `BrokerSocketTest.allowsForASuspensionInTheSendingTimeOfABacklogThatOutlastsIt`.

**Cost.** That connection's tolerance for old messages is higher [until the backlog ends](bug-sending-time-allowance-never-ends.md).
