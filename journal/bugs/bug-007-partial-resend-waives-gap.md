# A resend of the end of a gap marked all of it as delivered

Found by a model that tested the FIX session layer, and by a model that checked a record of clients' requests against every
promise.

**How it showed.** A broker missed 50 fills, asked for the last 5 and then reset. The other 45 never came.

**Cause.** `Resender` reported only the highest resent report, not where the resend began.

**Fix.** It reports each written range, and `DeliveryTracker` advances only over a contiguous start of the gap.

**Test.** `SequenceResetScenarioTest.waivesOnlyTheResentStartOfAGap`.

**Cost.** None beyond [that of the related fix](bug-006-reset-after-crash-drops-fills.md).
