# A second retirement of a drop copy hid the session's own reports from a resend

**Found by:** A model that tested clients and connectors.

**Symptom:** A session was a drop copy, traded, was a drop copy again and was retired. A resend from 1 then gap-filled its own fill.

**Cause:** `DropCopyScopes` kept one range of discarded copies, and the second retirement extended it over the reports in between.

**Fix:** It keeps one range for each retirement.

**Test:** `DropCopyTest.resendsItsOwnReportsFromBetweenTwoRetirements`.

**Cost:** A state region of cluster version 4, with 16 bytes for each retirement.
