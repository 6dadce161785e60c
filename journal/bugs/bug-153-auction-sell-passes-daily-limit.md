# Bug 153: a sell in an auction passed its firm's `max_executed_notional`

**Found by** a model that reviewed the stated limits of release 0.4.0.

**Symptom.** A sell counted at its own price, and was filled at a higher one.

**Cause.** The uncross applied only the session's limit.

**Fix.** From cluster version 6, `AuctionLimits` gives each sell the highest price at which it and the firm's earlier sells fit. The search of bug 147 excludes it above that.

**Test.** `AuctionLimitsTest.sellsOfOneFirmShareItsDailyLimitAtTheAuctionPrice`, and the model comparison of version 6.

**Cost.** The rule is cautious: it counts the whole open quantity of a sell, and that of earlier sells which are themselves cancelled.
Between the entries of an uncross of over 32,000 trades, the firm's orders in other instruments still see its unfilled sells at their own price.
