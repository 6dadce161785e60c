# Mass-cancelled orders counted against limits

**Found by** a model that tested matching and the trading controls.

**Symptom.** A session with 5,000 orders at its limit moved one quote by mass cancel. 18 of 20 new quotes were refused with a false reason.

**Cause.** A cancelled order counts until a pass over all orders of its session reaches it. A session may run two such passes ahead of its credit,
and its orders were then validated against the stale total.

**Fix.** From cluster version 4, `CancelledOrderFinder` takes over at that point. It keeps the orders by instrument and side, so it finds a cancelled one
without visiting live ones. Unlimited passes would have let one session delay all others by a pass for each quote.

**Tests.** `Version4RulesTest.massCancelledQuoteDoesNotCountAgainstALimit`, and `MatchingPropertiesTest.version4AgreesWithReferenceModel`,
which gives no credit. `RequestCostTest` now expects the true reason. The script holds.

**Cost.** The first use indexes all orders of the session in one step. The index stays on the heap until the close, at about 30 bytes an order.
