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

The orders could still trade in those 0.5 s, or for 3 s if the other gateways had just started. Firing sooner would hit a gateway that
is only dialing again. So a leader now grants no window after an outage of 1 s or more, while a gateway that serves a session with
cancel-on-disconnect has not been heard for the timeout. The others treat that as part of the outage. It ends when that gateway
is heard or its loss is committed. For 250 ms after its own pause, a matcher counts no message, which may be as old as the pause.

A request that a matcher had received before the outage still executes first.

**Tests.** `GatewayLossScenarioTest`: `firesBeforeTradingResumesAfterAnOutageInWhichTheGatewayWasLost`,
`firesBeforeTradingResumesAfterAnOutageAtWhoseEndTheOtherGatewayStarts`, and three cases in which it must not fire.

**Cost.** The message `LostGateway`. A gateway that was cut off from all nodes for the timeout has 0.5 s to return after the
others, instead of 3 s. An outage in which such a gateway was lost lasts 0.5 to 3 s longer, and a pause of the leader of 3 s or more
250 ms longer. From cluster version 4.
