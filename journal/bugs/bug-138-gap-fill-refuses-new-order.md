# Bug 138: A gap fill refused new orders after a move

**Found by** a model that reviewed the documented limits.

**Symptom.** The old gateway closed the first Logon. The broker's gap fill for it also covered a new order, which got 103=8.

**Cause.** A request that waited behind a gap counted as resent if a gap fill covered it.

**Fix.** It executes. Only a sequence reset still makes such a request stale.

**Test.** `MoveGapScenarioTest.acceptsAnOrderAfterTheLogonReplyIfTheGapFillCoversIt`.

**Cost.** None.
