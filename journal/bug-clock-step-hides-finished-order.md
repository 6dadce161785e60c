# After the matchers' clocks step back, a notice treats a finished order as unknown

**Found by** seed 3030004820 of the simulation, on c8186298. It was not reproduced on real processes.

**Symptom.** The only matcher restarted with its clock before the trading day's start. An order then ended, and a cancel named it in an outage.
The notice had 39=6 and 151=0, as for an unknown order. The outcome was right.

**Cause.** `OrderTracker.findCurrentOrder` decides by TransactTime whether a close has removed a finished order. In that seed,
the order's was 40 s before the day's start.

**Open.** No fix was tried. The cache would have to keep the number of the day on which an order ended, instead of the time.

**Test.** Only that seed, on that commit. Two scenarios that restart three matchers with such clocks did not reproduce it.
