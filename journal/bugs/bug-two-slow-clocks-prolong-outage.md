# Two cut-off gateways with slow clocks kept the venue refusing orders

Found by a model that tested the fix for [one such gateway](bug-wrong-clock-prolongs-outage.md), whose entry had predicted it.

**How it showed.** Their clocks were 60 s and 61 s behind, and each got ten cancels a second. After an outage of 1.5 s, a third gateway
refused every order for the 15 s that were observed.

**Cause.** The copies looked overdue, and their alternating ages never counted as steady.

**Fix and cost.** Those of [the clock that was ahead](bug-fast-clock-ends-wait-for-copies.md).

**Test.** `OverdueCancelScenarioTest.resumesTradingAlthoughTheClockOffsetOfLaterCancelsVaries`, in which one gateway's clock steps instead.
