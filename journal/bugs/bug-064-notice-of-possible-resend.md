# The notice for a PossResend hid its known order

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** An order with 60 of 100 filled was sent again with 97=Y in an outage, and got 37=NONE, 14=0 and 151=100.

**Cause.** The cache was never asked about a new order.

**Fix.** Such a notice has the first order's last reported state, as its outcome will.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.describesTheFirstOrderInTheNoticeOfAPossibleResend`.

**Cost.** None.
