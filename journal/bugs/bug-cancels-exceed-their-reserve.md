# The cancels of open orders took more storage than was reserved for them

Found by a model that tested access, budgets and fairness, by reading.

**How it showed.** With 500 MiB of disk, a firm rested orders until it was restricted, and cancelled them. With 30 Parties on
each order the usage rose to 93%, and with 30 on each cancel to 141%.

**Cause.** Each open order reserved 176 bytes for its cancel's report. That report also repeats the order's fields and adds
the cancel's own, and in an outage a pending notice precedes it.

**Fix.** From 85%, beyond its firm's reserve, a cancel's notice is not stored. Each open order reserves room for the longest fields.
Two [earlier versions](bug-live-cancel-refused-for-fields.md) avoided that reserve, and each broke a promise.

**Test.** `StorageLimitScenarioTest.hasRoomForTheCancelsOfARestrictedFirm`.
`keepsTheRoutingAndRegulatoryFieldsOfARestrictedFirmsCancel` covers the kept fields.

**Cost.** That of the reserve.
