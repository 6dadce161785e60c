# The cancels of open orders took more storage than was reserved for them

Found by a model that tested access, budgets and fairness, by reading.

**How it showed.** With 500 MiB of disk, a firm rested orders until it was restricted, and cancelled them. With 30 Parties on
each order the usage rose to 93%, and with 30 on each cancel to 141%.

**Cause.** Each open order reserved 176 bytes for its cancel's report. That report also repeats the order's fields and adds
the cancel's own, and in an outage a pending notice precedes it.

**Fix.** The usage includes the open orders' fields, which `OpenOrderSampler` estimates from at most about 1,000 orders. No
reserve can cover what a cancel may add without costing 1.3 KB for every order. So from 85%, beyond its firm's reserve, a
cancel is applied without its own fields if they exceed 32 bytes, and its notice is not stored. Refusing that cancel was
rejected, because its order would stay live.

**Test.** `StorageLimitScenarioTest.hasRoomForTheCancelsOfARestrictedFirm`.
`keepsTheRoutingAndRegulatoryFieldsOfARestrictedFirmsCancel` shows the omitted fields, and is expected to fail.

**Cost.** Orders with long fields reach the budget earlier: 34,500 with 30 Parties fit in the test's 200 MiB, where 42,000
did.
