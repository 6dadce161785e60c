# Bug 189: an uncross revealed an iceberg, and omitted the visible order's execution

**Found by** a model that tested the input on real processes.

**Symptom.** A sell of 5 against an iceberg that showed 10 gave a HiddenTradeExecuted and an OrderRemoved, and the iceberg stayed at 10.

**Cause.** An uncross took the hidden part first.

**Fix.** From cluster version 6 it takes the visible part first, and publishes the trade at an order that shows all of it. An iceberg keeps its position until the uncross ends, and is then refilled.

**Test.** `IcebergTest`, and the model comparison of version 6. The load generator's `Peak` follows the new rule.

**Cost.** An iceberg whose visible part an uncross uses up loses its time priority, as in continuous trading.
