# Bug 148: one order against icebergs overran the disk budget

**Found by** a model that tested the market rules on real processes.

**Symptom.** An IOC order against 500 icebergs of 1,000 slices took the data directory from 64 to 957 MiB, with a budget of 400.

**Cause.** The budget reserves one trade for each resting order, and restricts a firm only between requests.

**Fix.** `RefillCredits` and `IcebergRounds`, from cluster version 6. See [the decision](../decisions/refill-credits.md).

**Test.** `IcebergTest.sweepBeyondTheCreditJoinsTheRoundsOfEachIceberg` and `overdraftRefusesOnlyTheFirmsOrdersThatCouldPassARefill`.

**Cost.** One more read for each new order or replace. A firm that stays far beyond 10,000 refills a second has orders refused. The load generator's checker takes a joined fill for an error.
