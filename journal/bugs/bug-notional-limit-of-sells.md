# A sell with a low limit price evaded `max_order_notional`

**Found by** a model that tested matching and the trading controls, by reading.

**Symptom.** With a limit of 500, an IOC sell of 100 at 0.01 traded at 10.

**Cause.** Only market orders were checked at the prices that they reach. A sell of any TimeInForce may trade above its own price.

**Fix.** From cluster version 4 every order is, and is cancelled at the first price that exceeds the limit.

**Tests.** `Version4RulesTest.sellOrderWithALowPriceIsHeldToTheNotionalLimitAtItsFills`, and the same case on real processes.

**Cost.** One more comparison for each fill.
