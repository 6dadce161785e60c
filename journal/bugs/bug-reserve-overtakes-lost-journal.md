# The reserve file's held cancels overtook those of a lost journal

**Found by** seed 5040000474 of the simulation.

**Symptom.** The refusal of a pending order followed the outcomes of two later requests, although its copy was reachable before the session's
Logon. In a scenario, three held cancels took effect in the order 2, 3, 1.

**Cause.** A gateway whose disk is full or failing writes held requests to its reserve file, and the next process submits them after the
journal's. If the journal is missing or has lost its end, no damage precedes them, so they did not [wait for the copies](bug-071-overtaking-without-a-logon.md)
of their predecessors.

**Fix.** The end of a journal without a mark counts as damage. The reserve's requests then become copies, which the leader defers.

**Test.** `HeldCopyScenarioTest.keepsTheOrderOfTheReserveFileAfterTheJournalIsLost`. On real processes, with a file size limit in place of a full disk,
the order was 2, 3, 1 before the fix and 1, 2, 3 with it.

**Cost.** As after a damaged journal: those cancels wait for their predecessors or a Logon. If the disk is still full, the gateway waits 2 s
and then submits them as before, because it can serve nobody until then. That was [bug 298](bug-298-full-disk-restart-reorders-held-cancels.md).
