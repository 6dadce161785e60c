# The cancels of open orders took more storage than was reserved for them (partly open)

Found by a model that tested access, budgets and fairness, by reading.

**How it showed.** With 500 MiB of disk, a firm rested orders until it was restricted, and cancelled them. With 30 Parties on
each order the usage rose to 93%, and with 30 on each cancel to 141%.

**Cause.** Each open order reserved 176 bytes for its cancel's report. That report also repeats the order's fields and adds
the cancel's own, and in an outage a pending notice precedes it.

**Fix.** The usage includes the open orders' fields, which `OpenOrderSampler` estimates from at most about 1,000 orders. No
reserve can cover what a cancel may add without costing 1.3 KB for every order. So from 85%, beyond its firm's reserve, a
cancel's notice is not stored, and its own fields beyond 32 bytes draw on a `SharedReserve` of 4% of the disk budget.

Once the firm's part of that is used up, the cancel must either lose its fields or be refused. A first version omitted them. That broke
the rule that an accepted request keeps its regulatory fields, and the broker could not repair it. The cancel now gets 380=0, with a text
that names two requests which still work. Its order stays live until the broker sends one.

**Test.** `StorageLimitScenarioTest.hasRoomForTheCancelsOfARestrictedFirm`.
`keepsTheRoutingAndRegulatoryFieldsOfARestrictedFirmsCancel` covers the kept fields. `appliesACancelWithLongFieldsBeyondTheirReserve`
shows the refusal, and is expected to fail.

**Cost.** Orders with long fields reach the budget earlier: 34,500 with 30 Parties fit in the test's 200 MiB, where 42,000
did.
