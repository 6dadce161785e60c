# The cancel of a restricted firm's refused order cancelled another order

**Found by** a model that tested the FIX clients' side, near a storage budget.

**Symptom.** Replace K of order A was refused, and its ClOrdID stayed free. A new order K got 380=0, and a cancel of K cancelled A.

**Cause.** The gateway refused the order by itself, so the matchers never learned that K had been used again.

**Fix.** The matchers refuse such an order if its ClOrdID may lead to an open one. They store no report, and end the alias.

**Test.** `StorageLimitScenarioTest.cancelsNoOrderThroughARefusedClOrdIdThatARestrictedFirmHasReused`.

**Cost.** That order gets 150=8 instead of 380=0. From cluster version 4.
