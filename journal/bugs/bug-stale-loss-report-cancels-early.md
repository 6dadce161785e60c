# A returning gateway's report fired another gateway's cancel-on-disconnect early

**Found by** seed 5177000433 on c39d073a.

**Symptom.** A gateway was cut off for 2.4 s, with a timeout of 3 s. Its sessions' orders were cancelled after 1.55 s.

**Cause.** Another gateway returned from a partition of its own at that moment, and reported that it had had no link to the first for seconds. The leader took
that time as the silence, although it had heard the first gateway during it. Only a message that arrived after a report could refute one.

**Fix.** A reported silence is at most the time since the leader's last message from that gateway. Messages that it reads just after a long pause do not count.

**Test.** `GatewayLossScenarioTest.ignoresTheReportedSilenceFromBeforeTheGatewayWasLastHeard`.
