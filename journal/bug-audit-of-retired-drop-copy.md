# `audit` of a retired drop copy printed nothing

**Found by:** A model that tested the fixes of storage and records.

**Symptom:** After 8 delivered copies and `drop_copy=false`, `audit` exited with 0 without a line.

**Cause:** The retirement empties the session's stream, so that its reports are freed and no resend can reach them.

**Fix:** Only in part: while the day of the retirement is retained, `audit` exits with 1 and points to `--date`, which
has the messages. Keeping them for the trail but not for resends was not attempted.

**Test:** `RecordsTest.auditsRetiredDropCopyOnlyFromTheArchive`, whose check of the retained trail is expected to fail.

**Cost:** None.
