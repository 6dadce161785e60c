# Bug 180: killed FOK orders walked the whole book behind an iceberg

**Found by** a model that tested the market rules on real processes.

**Symptom.** Behind 300,000 orders and an iceberg, the venue killed about 100 FOK orders a second, and other firms waited for over 2 s.

**Cause.** The depth index counted hidden quantity before the order at which self-trade prevention stops the taker, so a walk had to confirm it. One maker beyond the price band also disabled the index.

**Fix.** From cluster version 6 the index's positions within a level hold visible quantity only, and its sums can start at the band. Version 5 keeps its walk,
which removes cancelled orders from the book, and so affects where a later uncross pauses.

**Test.** `RequestCostTest.icebergBeforeOwnOrderIsDecidedWithoutVisitingTheBook` and `makerBeyondThePriceBandIsOmittedWithoutVisitingTheBook`, and the model comparison of version 6.

**Cost.** One more write for each indexed order.
