# Bug 188: band limits were no valid prices, and the highest bid passed for a market order

**Found by** a model that tested the market rules on real processes.

**Symptom.** With a tick table, a buy at the published upper limit was refused. An uncross cancelled a GTC bid of Long.MAX_VALUE ticks.

**Cause.** The limits were rounded to `tick_size` alone. That bid has the level key 0 of market orders.

**Fix.** From cluster version 6, SecurityStatus rounds its limits inwards by the tick table; the accepted prices are the same. A market buy goes before such bids in
their level, and the uncross cancels only market orders. Another key would have needed a migration of every level.

**Test.** `TickTableTest`, and `AuctionTest.highestBidRestsBehindMarketOrdersAndSurvivesTheUncross`.

**Cost.** A market buy in an auction moves each bid at that price, which needs a tick of 0.00000001 and the highest possible `max_price`.
