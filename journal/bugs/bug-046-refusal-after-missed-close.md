# After a missed close, a refused replace's ClOrdID led nowhere

**Found by** a model that checked recorded traffic against the promises.

**Symptom.** A cut-off gateway missed a close. Its broker started again at ClOrdID 1 with a replace, which got 380=4. A later
cancel of 1 got "Unknown order".

**Cause.** The gateway took the replace for a duplicate, and recorded nothing.

**Fix.** It holds the refusal with a flag. The matchers apply a flagged refusal if the gateway received it after the last
close and the ClOrdID is free. Applying it always, as first proposed, would let a true duplicate lead to another order once a
close has freed it. The same comparison lets a held cancel follow a ClOrdID that was reused after the close. No report tells
the gateway the result, so it loads the session's ClOrdIDs again, from a replica that has the refusal.

In seed 499 of the property test, that load overtook the old order's expiry report and changed nothing. It is now repeated
while an open order has the ClOrdID. The first version also withheld notices from the start of that load, which a leader
that commits nothing prolonged beyond 2 s (simulation seed 3000000934). It now does so only between its pages.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.leadsAReplaceThatIsRefusedAfterAMissedCloseToItsOrder`,
`ignoresARefusedDuplicateThatIsCommittedAfterAClose` and `OutageOutcomePropertyTest`.

**Cost.** New fields in `HeldRequest` and `FetchOpenOrders`. For such a request, the gateway's clock decides on which side of
the close it lies. From cluster version 4.
