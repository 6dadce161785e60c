# Bug 295: a stated `min_price` still followed the tick size

**Found by:** a model that tested the operator's tools, at the fix of bug 197.

**Symptom:** After `instruments add --set min_price=0.01` with that tick size, a smaller tick lowered the minimum price.

**Cause:** The commands wrote no cell for a value that equals its default.

**Fix:** `add` and `adjust` write a `min_price` that `--set` states.

**Test:** `RunningClusterTest.statedMinPriceThatEqualsTheTickSizeDoesNotFollowIt`.
