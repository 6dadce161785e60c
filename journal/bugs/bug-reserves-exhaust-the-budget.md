# One firm's reserves took a budget from 85% to 95%

Found by a model that traced why a scenario test failed after unrelated changes.

**How it showed.** With 12 MiB of memory, one firm flooded four gateways with replaces, and 118 to 231 orders of other firms were refused.

**Cause.** The firm had a reserve of 10,000 stored answers at each gateway. They lasted until 94.8% of the budget, so the next page of
memory restricted every firm. Whether that page came within the test depended on the timing.

**Fix.** From 85%, each stored answer takes ten of the reserve.

**Test.** `FirmFloodScenarioTest.refusesOnlyTheFirmWhoseClOrdIdsFillTheMemory`.

**Cost.** From 85%, a restricted firm's answers are unstored after at most 1,000 instead of 10,000.
