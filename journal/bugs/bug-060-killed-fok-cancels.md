# A killed FOK order cancelled resting orders

**Found by** a model that tested matching and the trading controls.

**Symptom.** After a new reference price had left three sells beyond the band, a FOK buy for more than the whole book cancelled them.

**Cause.** `OrderMatcher` cleared the orders beyond the band before it decided the FOK order.

**Fix.** From cluster version 4 it first counts the orders within the band, and clears only if they suffice.

**Tests.** `PriceBandTest.fillOrKillCancelsOrdersBeyondTheBandOnlyIfItFills`. The script holds.

**Cost.** While orders rest beyond the band, a FOK order visits each order that it crosses, because the quantity index includes those.
The first order that trades there ends that.
