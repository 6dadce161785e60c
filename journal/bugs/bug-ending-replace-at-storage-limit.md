# At the storage limit, a replace could not end its order (partly open)

Found by a model that tested with broker engines.

**How it showed.** At 85% of a budget, a restricted firm's replace to CumQty was refused, and the rest of the order traded.

**Cause.** The gateway marked every replace for an unstored refusal.

**Fix.** A replace whose quantity is at most its open order's reported CumQty is stored, within an allowance of 1,000 for each
session and restriction. The matchers cannot waive the refusal instead, because a gateway answers it with 380=4 when it is late.

A model that tested recovery then got refusals with OrderID alone, behind an unanswered replace, and with a fill under way. The first
now takes the allowance, whatever its quantity. For the other two, a second allowance for every replace that might end its order failed:
`boundsTheStorageOfRefusalsAndCancelsLiveOrdersInTime` still saw stored refusals after 30 rounds.

Only a replace below its order's quantity can end it. So the second allowance is now for those alone, and an unanswered replace passes on
its order's quantity. That test's replaces raise the quantity, and take none of it. A model that tested this fix found that an unknown
quantity, as behind a replace with OrderID alone, counted as 0. It now counts as unlimited.

**Still open.** Refused reductions use up the second allowance. To need none, the matchers would have to decide, so a late replace would need a pending
notice in place of 380=4. Its refusal is not stored and can be lost, which would leave that notice without an outcome. That is worse than a true refusal, and was not built.

**Test.** `StorageLimitScenarioTest.acceptsAReplaceThatEndsItsOrderBeyondTheAllowance`, `acceptsAnEndingReplaceThatNamesAnUnansweredReplace`,
which also holds on real processes, and `acceptsAnEndingReplaceThatCrossesItsFill`.
`acceptsAnEndingReplaceThatCrossesItsFillAfterAThousandRefusedReductions` is expected to fail.

**Cost.** Those answers. Beyond them, the replace gets a true refusal, and a cancel ends the order.
