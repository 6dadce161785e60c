# After an outage, cancel-on-disconnect waited 3 s anew

**Found by** a model that tested at the venue's size.

**Symptom.** A gateway died in an outage of 10 s. Its session's day order filled 1.5 s after the majority had returned.

**Cause.** A new leader counted each gateway's silence from its election. It may have been down or paused, so its own
observations cannot replace that.

**Fix.** A gateway tells the matchers of each gateway whose link has been closed for the timeout. A leader believes that once
it has had such reports for 0.5 s without hearing that gateway itself. That time lets a running gateway dial again after an
outage of the whole network.

A model that tested this fix found two faults. With the link between two gateways down, a stall of both started a new series of
reports and fired after 1.4 s; a matcher now ignores a link that closed before it last refuted a report. And a restarted gateway
reported nothing; it now counts each peer's silence from its own start.

**Still open.** A leader that has only just started or resumed can trade those orders for up to 0.5 s. It cannot tell that
case from a network outage, and holding every other broker's requests meanwhile would prolong the outage. The link of a host
that vanishes closes only after 2 s, which adds to the timeout.

**Tests.** `GatewayLossScenarioTest.firesSoonAfterAnOutageInWhichTheGatewayWasLost`, and two cases in which it must not fire.
`firesBeforeTradingResumesAfterAnOutageInWhichTheGatewayWasLost` and `firesSoonAfterAnOutageAtWhoseEndTheOtherGatewayStarts` are
expected to fail.

**Cost.** The message `LostGateway`. A gateway that was cut off from all nodes for the timeout has 0.5 s to return after the
others, instead of 3 s.
