# Bug 197: `adjust --set tick_size` also changed `min_price`

Found by a model that tested the running of the market.

**Symptom:** With both at 0.01 in the file, a smaller tick let an order at 0.005 in.

**Cause:** The committed row omits a `min_price` that equals the tick, so it got the new tick as its default.

**Fix:** The command keeps the committed value if the file states one. One that the file leaves to its default follows the tick, as it would in `apply-config`.

**Limit:** On a host without `instruments.csv`, a `min_price` that equals the tick still follows it.

**Test:** `RunningClusterTest.adjustmentKeepsTheFilesMinPriceAndSaysThatItWasAppliedIfTheFileIsInvalid`.
