# A gateway that restarts on a full disk prolongs the venue's outage

**Found by** a model that tested [the fix of the reserve file's order](bug-reserve-overtakes-lost-journal.md) on real processes.

**Symptom.** In an outage, a gateway writes held cancels to its reserve file and restarts while its disk is still full. After the matchers
return, the healthy gateway also refuses orders with 380=4 for 3 s. Nothing is lost or reordered.

**Cause.** From reading the code: a bypassed journal has no mark, which that fix counts as damage. `DamagedJournalCopier` waits 2 s for its
store, and `CopyPoller` probably 1 s more for the unwritten batch. Meanwhile the leader withholds the window from all gateways.

**Fix.** That of [bug 298](bug-298-full-disk-restart-reorders-held-cancels.md) ends both waits at the journal's first failure.

**Test.** `FullDiskRestartScenarioTest.acceptsOrdersAtTheOtherGatewayIfTheCancelIsInTheReserveFile`.
