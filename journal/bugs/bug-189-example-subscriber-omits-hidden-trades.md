# Bug 189: the example subscriber omits trades between hidden orders

**Found by:** a model that tested the feeds with stock clients.

**Symptom:** Of an uncross's two trades, `examples/FeedSubscriber.java` printed only the one between limit orders.

**Cause:** It had no case for HiddenTradeExecuted.

**Fix:** It prints that message too. It also skips blank rows of `feeds.csv`.

**Test:** `MarketDataTest.watchAndExampleSubscriberContinueAtAnotherLearner` ends with a trade between market orders.

**Cost:** None.
