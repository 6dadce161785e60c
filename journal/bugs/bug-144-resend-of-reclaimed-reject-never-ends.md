# Bug 144: A resend never ends if version 4 reclaimed a renumbered reject

**Found by** a model that reviewed the journal, and reproduced with data of release 0.3.0. It is open.

**Symptom.** The resend stalls at that message, also after the upgrade, and every matcher logs `Repairing`.

**Cause.** See [the original bug](bug-renumbered-reject-is-reclaimed.md). The run still names the record, which no replica has.

**Fix.** None yet. The resend should gap-fill the message, but a read does not tell a record that a compaction dropped from a damaged one, which a peer can
supply. Gap-filling both would turn a repair into a loss. The index of a compacted file has no checksum, and a later pass can mark a deleted segment as live again, so neither proves that the record was dropped.

**Test.** `EndOfDayTest.endsAResendThatReachesALocalMessageWhichVersionFourHasReclaimed` is an expected failure.
