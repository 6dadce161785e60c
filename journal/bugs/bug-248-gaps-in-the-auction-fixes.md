# Bug 248: three gaps in the fixes of bugs 149, 153 and 217

Found by a model that tested those fixes on real processes.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| With a daily limit of 8,000, the uncross cancelled a sell worth 5,000. 0.4.0 executes it. | `AuctionLimits` gave each sell a fixed highest price, from its firm's earlier sells, also those that the uncross cancels. `ReferenceModel` did the same. | At each price, the sessions' limits exclude first. `FirmAuctionOrders` then finds the first sell that does not fit beside the remaining ones, and a cancelled sell frees its open notional. | `AuctionLimitsTest.sellThatItsSessionExcludesUsesNoneOfTheDailyLimit`, `sellThatFitsTradesBehindOneThatDoesNot` and `agreesWithTheModelUnderBothKindsOfLimit` |
| `530=7` with the venue's one MIC was refused. 0.4.0 cancels the orders. | `IdentifierIndex.getCodesOfMarkets` included delisted instruments. | It omits them. | `InstrumentIdentifiersTest` |
| An opening auction whose new end had just passed ran until its former end. | `AuctionSchedule.changeCalendar` kept the end if no window was current. | It ends in the next entry within the hours. | `CalendarChangeTest.openingAuctionEndsAtOnceIfItsNewEndHasPassed` |

**Rejected.** Cancelling a firm's sells from its last one needs no tree, but cancels small sells that fit behind a large one. A new pass over the firm's sells at each price is quadratic, as bug 147 was.

**Cost.** An exclusion by a daily limit takes logarithmic instead of constant time. An order without a limit costs nothing more.
