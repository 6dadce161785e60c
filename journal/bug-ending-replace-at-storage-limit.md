# At the storage limit, a replace could not end its order

Found by a model that tested with broker engines.

**How it showed.** At 85% of a budget, a restricted firm's replace to CumQty was refused, and the rest of the order traded.

**Cause.** The gateway marked every replace for an unstored refusal.

**Fix.** A replace whose quantity is at most its open order's reported CumQty is stored, within an allowance of 1,000 for each
session and restriction. The matchers cannot waive the refusal instead, because a gateway answers it with 380=4 when it is late.

**Test.** `StorageLimitScenarioTest.acceptsAReplaceThatEndsItsOrderBeyondTheAllowance`.

**Cost.** Those answers. Beyond them, or without OrigClOrdID, the replace gets a true refusal, and a cancel ends the order.
