# Bug 248: three gaps in the fixes of bugs 149, 153 and 217

Found by a model that tested those fixes on real processes. The second is fixed (`InstrumentIdentifiersTest`). The others are **open**, with expected failures in `AuctionLimitsTest` and `CalendarChangeTest`.

| symptom | cause | proposed fix |
| --- | --- | --- |
| With a daily limit of 8,000, the uncross cancelled a sell worth 5,000. 0.4.0 executes it. | `AuctionLimits.addOrder` adds an order to its firm's total although its session's limit excludes it. `ReferenceModel` does the same. | Exclude by the sessions' limits first. A firm's total then falls again at higher prices, which `LimitedPriceSearch` does not expect. |
| `530=7` with the venue's one MIC was refused. 0.4.0 cancels the orders. | `IdentifierIndex.getCodesOfMarkets` includes delisted instruments. | Omit them. |
| An opening auction whose new end had just passed ran until its former end. | `AuctionSchedule.changeCalendar` keeps the end if no window is current. | End it in the next entry. |
