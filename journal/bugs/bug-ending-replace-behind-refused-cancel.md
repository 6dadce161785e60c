# At the storage limit, a replace to CumQty was refused behind an unanswered cancel

Found by a model that tested the fix of [the same refusal behind a replace](bug-ending-replace-at-storage-limit.md).

**How it showed.** One write had a cancel with the wrong Side, and a replace that named that cancel and lowered the quantity to CumQty.
The replace got 102=99, although it was the session's first.

**Cause.** The gateway noted a quantity of 0 for an unanswered cancel, as if it always ended its order. So no replace seemed to lower it.

**Fix.** An unanswered cancel passes on its order's quantity, as an unanswered replace does. That alone failed
`boundsTheStorageOfRefusalsAndCancelsLiveOrdersInTime`: all unanswered requests shared one bound, which a mass cancel made unlimited. Each ClOrdID now has its own.

**Test.** `StorageLimitScenarioTest.acceptsAnEndingReplaceThatNamesAnUnansweredRefusedCancel`.

Beyond the session's allowance, the ClOrdID of a refused cancel needed [another fix](bug-unstored-refusal-loses-clordid.md).

**Cost.** A map entry for each such request, and one more cache lookup for a cancel of a restricted firm, or of a session with a cancel rate limit.
