# A rate limit refused orders that the venue had delayed

Found by a model that tested access, budgets and fairness.

**How it showed.** A session sent 1,000 orders/s under a limit of 2,000. When its firm's slow period ended, up to 4,237 were
refused.

**Cause.** Tokens are taken when a message is read, and the bucket held one second's worth however long the messages had
waited.

**Fix.** The bucket also holds the tokens of the recent back pressure, and of a pause of the gateway, which had the same
effect. Using SendingTime was rejected, because the broker chooses it.

**Test.** `FairnessScenarioTest.refusesNoOrderThatWaitedForItsFirmsShare` and
`RateLimitScenarioTest.refusesNoOrderThatAPausedGatewayHasDelayed`.

**Cost.** After such a delay a burst can exceed one second's worth. The average rate cannot.
