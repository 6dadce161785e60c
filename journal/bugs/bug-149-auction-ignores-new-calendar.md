# Bug 149: an auction uncrossed after a new calendar had closed the venue

**Found by** a model that tested the market rules on real processes.

**Symptom.** Orders traded at the end of a deleted opening auction, 21 s after 340=3. A postponed closing auction filled its orders at the close early.

**Cause.** A DefineCalendar left the ends in `AuctionTable` and the running window in `AuctionSchedule` as they were.

**Fix.** From cluster version 6, `AuctionSchedule.changeCalendar` confines every end that has not come to the new hours, and drops a window that no longer exists.
It leaves a due uncross alone. An operator's auction now also ends with the random end of the closing auction.

**Test.** `CalendarChangeTest`, whose property tries random calendars in each kind of auction, halted or not. `CloseAfterAuctionTest` changes the calendar during a deferred close.

**Cost.** A DefineCalendar visits every instrument in one step.
