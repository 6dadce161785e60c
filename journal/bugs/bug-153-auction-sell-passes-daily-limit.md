# Bug 153: a sell in an auction passed its firm's `max_executed_notional`

**Found by** a model that reviewed the stated limits of release 0.4.0.

**Symptom.** A sell counted at its own price, and was filled at a higher one.

**Cause.** The uncross applied only the session's limit. Between the entries of an uncross of over 32,000 trades, the firm's orders in other instruments
also saw its unfilled sells at their own price.

**Fix.** From cluster version 6, the search of bug 147 excludes a sell that does not fit beside the firm's earlier ones; bug 248 corrected that rule.
An uncross that pauses reserves each allocated trade's notional above the order's own price, until the trade executes.

**Rejected.** Completing the uncross before any order of a firm with a limit: in a busy open, that is the single long entry again.

**Test.** `AuctionLimitsTest.sellsOfOneFirmShareItsDailyLimitAtTheAuctionPrice`, `UncrossAllocationTest.dailyLimitCountsAllocatedSellsAtTheAuctionPrice`, and the model comparison of version 6.

**Cost.** The rule is cautious: it counts the whole open quantity of a sell. A firm with a limit reads one more record for each order, and a paused uncross writes it twice for each trade.
