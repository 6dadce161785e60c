# Bug 150: an auction that ended at `close_time` expired its day orders untraded

**Found by** a model that tested the market rules on real processes.

**Symptom.** Day orders got 150=C without a fill, and the GTC orders traded with the next day's TradeDate. An outage across the close did the same.

**Cause.** The first entry at or after `close_time` closed the day before its commands, and the uncross is a command.

**Fix.** From cluster version 6 the close waits until no uncross that was due by its time is left. Meanwhile no later auction starts or ends, no schedule
changes, and new orders are refused, since they would join the day that has ended. An operator's close is refused while an uncross is due.
Uncrossing within the closing entry was rejected: after an outage it would trade orders whose cancels a gateway still holds.

**Test.** `CloseAfterAuctionTest`.

**Cost.** New orders get 103=2 from `close_time` until those uncrosses have ended, also at a venue without a calendar. `close-day` can be refused.
