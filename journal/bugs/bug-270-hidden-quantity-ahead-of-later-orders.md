# Bug 270: the fix of bug 148 put hidden quantity ahead of later orders

**Found by** a model that tested that fix on real processes.

**Symptom.** After one buy had passed 11,000 refills, an iceberg with 111=10 got all of its last 110, and the plain sell behind it got nothing. The interface says that every refill goes behind its price level.

**Cause.** Without refill credit, a taker filled an iceberg as one order.

**Fix.** `IcebergRounds` joins only whole rounds, and `RefillCredits` refuses a firm beyond an overdraft. See [the decision](../decisions/refill-credits.md).

**Test.** `IcebergTest.sweepBeyondTheCreditJoinsTheRoundsOfEachIceberg`, and `joinedRoundsKeepEveryQuantityAndPosition`, which compares with the single slices of version 5.

**Cost.** Without credit, a taker makes up to three trades with an iceberg instead of one.
