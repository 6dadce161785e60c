# `audit` of a retired drop copy printed nothing

**Found by:** A model that tested the fixes of storage and records.

**Symptom:** After 8 delivered copies and `drop_copy=false`, `audit` exited with 0 without a line.

**Cause:** The retirement emptied the session's stream, so that its reports are freed and no resend can reach them.

**Fix:** The stream stays until its days are reclaimed, and only resends skip the copies.

**Test:** `RecordsTest.auditsRetiredDropCopy`.

**Cost:** None.
