# A close reclaimed a reject that had been numbered again

Found by a simulation seed with seven closes and two repeats of unconfirmed messages.

**How it showed.** A resend never ended. All three matchers logged "Repairing" and "Repaired" for one position, 30 times a second.

**Cause.** The search for a session's retained local messages stopped at the first run above the position, since positions rise along the runs. A
renumbered run breaks that: it has its original's record. Once the original was trimmed, the compaction dropped the record.

**Fix.** From cluster version 5 the search stops only within or after the last renumbering, where positions do rise.

**Test.** `EndOfDayTest.keepsRenumberedLocalMessageThatFollowsANewerRecord`.

**Limit.** 0.3.0 has the bug, and a record that it has dropped stays lost. A resend [gap-fills it](bug-144-resend-of-reclaimed-reject-never-ends.md).
