# Bug 246: a good-till-date order's late expiry is exported under the next date

Found by a model that tested the operator's tools. **Open.**

**Symptom:** With only the matchers running through two closes, the first date's export had the day order's expiry, and not the GTD order's.

**Cause:** `ExpiryMatcher` knows a date's orders by their range of OrderIDs and their TimeInForce. A GTD order is stored as GTC, and may be from an earlier date.

**Proposed fix:** Assign an expiry by its ExpireDate, and read the next file whenever a day was sealed before its expiries.

**Test:** The expected failure in `DateReaderTest.takesLateExpiryOfGoodTillDateOrderFromNextFile`.
