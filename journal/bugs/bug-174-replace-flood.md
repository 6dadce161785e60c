# Bug 174: a replace flood crashed a gateway, or restricted every firm

**Found by:** Models that tested bad input and overloads.

**Symptom:** One firm's replaces of 1 KB exhausted a gateway's 400 MB of heap in 14 s. With a memory budget of 64 MiB, the firm was suspended only at 63, and
every firm's orders were refused.

**Cause:** `ShedReplaces` kept each uncommitted refusal whole, without a limit. `FirmSuspensions` did not count the ClOrdIDs of refused replaces.

**Fix:** The [credit](../decisions/backlog-credit.md) bounds the refusals, their records omit the attributes, and no replace is shed while 65,536 are uncommitted. Each such
ClOrdID counts 80 bytes towards a suspension.

**Test:** `BacklogScenarioTest.servesALightFirmBesideAFloodOfCancelsOrReplaces` and `FirmSuspensionsTest.countsTheClOrdIdsOfRefusedReplacesTowardsTheMemoryBudget`.

**Cost:** That of the credit.
