# Bug 246: a good-till-date order's late expiry is exported under the next date

Found by a model that tested the operator's tools.

**Symptom:** With only the matchers running through two closes, the first date's export had the day order's expiry, and not the GTD order's.

**Cause:** `ExpiryMatcher` knows a date's orders by their range of OrderIDs and their TimeInForce. A GTD order is stored as GTC, and may be from an earlier date.

**Fix:** If the next close has sealed a day, `LateExpiries` assigns the GTD expiries of the later files by their ExpireDate. It needs the close times, which the cluster and `days.json` have. No stored format changes.

**Test:** `DateReaderTest.takesLateExpiriesOfGoodTillDateOrdersFromLaterFiles` and `keepsExpiryInItsFileIfThePreviousSealHasWaited`.

**Cost:** The export of such a date reads the next file too, and exits with 3 without it.
