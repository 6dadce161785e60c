# Bug 271: `audit --date` omitted the last messages of a gateway that was down at the close

**Found by** a model that reviewed the stated limits of release 0.4.0.

**Symptom.** If that gateway returned before its broker had moved, the date lacked its notices and rejects, and the numbers of its last reports.

**Cause.** Such a gateway commits its journal as ordinary runs of the next day, and the command took only amendments from the later files.

**Fix.** `ArchivedHistory` adds those runs, from the number that the seal has stored up to the first reset, repeat or response after the close.

**Test.** `AuditAfterTakeoverTest.printsResponsesOfGatewayThatKeptTheSessionAcrossTheSeal`, which now asserts every notice and reject, and has an expected failure for the date of the return.

**Still open.** The date of the return prints the notices and rejects too, and the earlier date exits with 1: no record says whether the crashed gateway wrote the last messages of its journal.
If the date has no committed number of the session at all, its reports keep 34=0, because no run tells their indexes.

**Cost.** The session's runs of those later days are kept in memory.
