# `audit --date` of earlier cluster versions lacked messages, and exited with 0

**Found by:** A model that tested the operator's tools.

**Symptom:** On the day of an upgrade from fbf729a, the trail lacked a notice and a MsgSeqNum. In a rolling upgrade from 0fc5799f, it lacked
the notice of a gateway that had crashed before its broker went to the backup.

**Cause:** The report store has numbers, notices and rejects from cluster version 3, and a fenced epoch's records from version 4.

**Fix:** `--date` names the doubt and exits with 1 if one of the session's reports is from before version 3, or its numbers skip the default lease before version 4.
The messages cannot be added: those entries must replay as they first ran, and the earlier release's matchers apply them too.

**Still open:** The retained days do not say under which version a run was numbered. There, `sessions set-sequence` looks like a skipped lease, so the check would
fail exact trails of version 4. A takeover with 141=Y skips no number at all.

**Test:** `AuditCommandTest.namesDoubtOnlyForReportsFromBeforeClusterVersion3` and `TrailCheckTest`.
`TrailAmendmentTest.marksEpochThatWasFencedBeforeClusterVersion4AsUnclosed` is expected to fail.

**Cost:** Such a date exits with 1 even if no message is missing.

A model that tested this fix found that it missed the days of 0fc5799f, whose default lease is 4,194,304. The check now uses that number, and so does `TrailCheckTest`.
