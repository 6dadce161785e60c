# At the storage limit, a refused ClOrdID led to no order (partly open)

Found by a model that tested [ending replaces at the storage limit](bug-ending-replace-behind-refused-cancel.md).

**Symptom.** From 85% of a budget, a cancel got "Unknown order" if it named a refused cancel, or any refused replace but its order's latest.

**Cause.** To [bound the memory](bug-033-refusals-fill-the-disks.md), an unstored refusal of a cancel left no ClOrdID, and that of a replace freed its order's previous one.

**Fix.** Both now leave a reusable ClOrdID. The previous one moves to a ring of 250 for each session, and is freed only when it leaves the ring.
So each order's latest refusal leads to it, and so do at least the session's latest 250.

**Why no full fix exists.** A session can send any number of distinct ClOrdIDs. Each needs an answer within 2 s, a refusal does not end its
meaning, and the session can be neither slowed nor logged out, because its live cancels must be applied in time. To tell which of two orders each of n
such ClOrdIDs names takes at least n bits, so any finite memory must forget some. A forgotten one gets "Unknown order", and reaches no other order.

**Tests.** `DisplacedClOrdIdsTest`, and in `StorageLimitScenarioTest`, `acceptsACancelThatNamesARefusedCancelBeyondTheAllowance` and
`cancelsAnOrderInAnOutageThroughAnEarlierUnstoredRefusal`. `resolvesTheClOrdIdOfEveryRefusedReplaceOfARestrictedFirm` is expected to fail at the 252nd refusal instead of the second.

**Cost.** About 20 KB for each session that is refused at that level, again each day for open GTC orders. Freeing a ClOrdID takes one step for each later one of its order.
