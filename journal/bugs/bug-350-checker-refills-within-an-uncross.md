# Bug 350: the checker refilled an iceberg within an uncross

**Found by:** seed 47091000004 on 9c598929. The trace shows no fault of the product.

**Symptom:** An iceberg had three fills in one uncross. Its next continuous fill of 6 seemed to exceed a visible part of 5.

**Cause:** `Peak` recognized the fills of one uncross by `Event.getTransactEpochNs`. A fill keeps its trade ID in those bytes, so each fill counted as another uncross, and the last one took from the refill.

**Fix:** It compares the fills' own times.

**Test:** `PeakTest`. The seed passes with this change alone.

**Cost:** None.
