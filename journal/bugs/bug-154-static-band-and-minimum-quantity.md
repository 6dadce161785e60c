# Bug 154: a killed FOK order cancelled its firm's orders, and a MinQty started no auction

**Found by** two models that tested the market rules and the input on real processes.

**Symptom.** With offers below the static band, a FOK buy cancelled its own sell and was then killed. An IOC order with MinQty ended at the band without a volatility auction.

**Cause.** The count ignored the band's near end, and the confinement to its far end outlasted the count.

**Fix.** From cluster version 6 the count and the depth index kill the order at its first foreign maker outside the band. The confinement ends with the count.

**Test.** `StaticBandTest`, and the model comparison of version 6.

**Cost.** None.
