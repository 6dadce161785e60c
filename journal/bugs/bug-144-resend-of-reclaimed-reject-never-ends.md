# Bug 144: A resend never ended if version 4 had reclaimed a renumbered reject

**Found by** a model that reviewed the journal, and reproduced with data of release 0.3.0.

**Symptom.** The resend stalled at that message, also after the upgrade, and every matcher logged `Repairing`.

**Cause.** See [the original bug](bug-renumbered-reject-is-reclaimed.md). The run still names the record, which no replica has.

**Fix.** A resend gap-fills a local message whose segment the state has as deleted. In a live segment, the repair asks the peers as for any damage. Once every
matcher has answered that it lacks the record, and that is a renumbered local message of a reclaimed day, the matcher notes it as reclaimed and does not stop.
That note is in memory only, so the next read after a restart repeats the round.

**What failed.** Deciding from the local files: a read does not tell a record that a compaction dropped from a damaged one, which a peer can
supply. The index of a compacted file has no checksum, and a later pass can mark a deleted segment as live again.

**Test.** The three tests of `EndOfDayTest` whose names start with `ends`, and `takesNoDamagedLocalMessageForReclaimedUnlessItWasRenumbered`.

**Cost.** The message stays lost. A record of that kind that is corrupt on every matcher is gap-filled too, with a warning in the log.
