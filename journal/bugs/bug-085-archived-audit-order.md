# `audit --date` printed an outcome before its notice

**Found by:** A model that tested backup, restore and the records.

**Symptom:** The lines had 34=2, 4 and 3, so a cancelled order seemed to end as pending.

**Cause:** It printed in store order, and a gateway's own message is stored only when its sequence record commits.
Likewise, with two closes on a date, the first one's expiries preceded earlier records of the second day, also in
`export`.

**Fix:** `TrailMerger` prints in the order of numbering, as the live audit does. `DateReader` reads the days of a date
as one range of the store.

**Test:** `RecordsPropertyTest`.

**Cost:** The session's notices and rejects of one date are held in memory. Each further close of a date, and the choice
of one order, cost one more pass over a file.
