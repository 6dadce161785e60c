# One firm's replaces restricted another firm

Found by a model that tested access, budgets and fairness.

**How it showed.** By reading, and in the simulation. A firm filled the memory with Parties that its replaces added.

**Cause.** The usage is divided by each session's bytes, which counted an order's fields only at its entry.

**Fix.** A replace adds the difference.

**Test.** `StorageLimitScenarioTest.restrictsTheFirmWhoseReplacesFillTheMemory`.

**Cost.** From cluster version 4, a replace with fields reads its order's fields twice more.
