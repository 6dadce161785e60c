# A reload of the order cache put an unreported fill into a pending notice

**Found by** a model that checked a record of brokers' messages under faults.

**Symptom.** After 380=4 for a ClOrdID in use, a notice had 14=30, and the order's acknowledgement and fill followed it.

**Cause.** That refusal makes the gateway load the session's ClOrdIDs again. The load added every order that the cache lacked, in the
state of a replica that was ahead of the reports sent.

**Fix.** It adds only ClOrdIDs of orders that the cache has, and is repeated if it had to skip a refused one.

The checkers then showed that a cancel of an unknown order got no notice during such a load. It no longer counts as missing orders.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.reloadsNoOrderWhoseReportsAreStillToCome` and `sendsTheNoticeOfAnUnknownOrderDuringAReload`.

**Cost.** None.
