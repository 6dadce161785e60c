# Back pressure raised the SendingTime tolerance for good

Found by a model that read the [fix for backlogs](bug-sending-time-after-back-pressure.md).

**How it showed.** By reading: after 200 s of back pressure, a connection accepted messages that were 320 s old until it closed.

**Cause.** Nothing told the gateway when the backlog had ended.

**Fix.** The first message that was sent after the last suspension ends it. Until then the suspensions add up.

**Test.** `BrokerSocketTest.endsTheAllowanceAtTheFirstMessageThatWasSentAfterTheSuspension`.

**Cost.** During a backlog, SendingTime is parsed twice.
