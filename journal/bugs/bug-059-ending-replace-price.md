# A replace that ends its order was refused after a change of the price range

**Found by** a model that tested matching and the trading controls.

**Symptom.** With 40 of 100 filled at 10 and a new `max_price` of 9, a replace to 40 at 10 was refused, and the order traded on.

**Cause.** `RequestValidator.validateReplace` checked its price against the current range.

**Fix.** From cluster version 4 the order's own price is valid too.

**Tests.** `Version4RulesTest.replaceEndsItsOrderAtAPriceThatTheRangeNowExcludes`. The script holds.

**Cost.** None.
