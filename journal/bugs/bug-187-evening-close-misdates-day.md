# Bug 187: a fill before an evening's `close-day` was in the export of the day before its TradeDate

**Found by** a model that tested the market rules on real processes.

**Symptom.** With `close_time` 17:30, a fill at 20:00 had the next date in 75, and the export of the present date had it.

**Cause.** Fills are dated by the next scheduled close, and an operator's close was dated by its own time.

**Fix.** From cluster version 6, an operator's close under a schedule stores the date of its fills, which the leader then commits as the day's date.

**Test.** `CloseAfterAuctionTest.operatorsCloseInTheEveningHasTheDateOfItsFills`.

**Cost.** If that is the venue's first close, the present date has no day, and its export is refused.
