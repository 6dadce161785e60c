# Bug 147: one session's valid orders made an uncross quadratic

**Found by** a model that tested the market rules on real processes.

**Symptom.** 60,001 orders kept every matcher in one entry for 129 s. The indicative price also counted orders that the uncross was certain to cancel.

**Cause.** Each order that `max_order_notional` excluded could raise the price by one level and exclude the next, and each round read the whole book again. The indication used the first round's price.

**Fix.** From cluster version 6, `LimitedPriceSearch` runs all rounds on level totals without changing any state, so the uncross and the indication share it. A round
that excludes an order has a higher price than the one before, so one cursor serves them all, and only four levels can be the best. The result is that of version 5.

**Test.** `AuctionLimitsTest` bounds the steps, and compares 3,000 random books with version 5.

**Cost.** A book in which a limit excludes an order is read twice, the second time completely. The search is linear, but still lies within one entry.
