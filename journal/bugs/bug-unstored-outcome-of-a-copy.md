# At the storage limit, a held cancel got no outcome

Found by a model that tested with broker engines.

**How it showed.** A gateway was cut off for 4 s. Beyond the allowance, a cancel of a filled order and a mass cancel got their notices, and nothing more.

**Cause.** The neighbour committed their copies. Their answers were unstored, and the matchers keep those for 1.2 s.

**Fix.** The leader proposes a forwarded copy as an ordinary cancel, unless 95% of a budget is used. Storing the outcome of every
held cancel would let one firm exhaust the budget in any outage.

**Test.** `StorageLimitScenarioTest.sendsTheOutcomesOfCancelsThatAnotherNodeCommitsBeyondTheAllowance`.

**Cost.** Futile cancels at a cut-off gateway can take a budget to 95%. From there their OrderCancelRejects are lost as before.
