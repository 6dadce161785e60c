# `audit` omitted large reports, or never ended

**Found by:** A model that tested backup, restore and the records.

**Symptom:** With six Parties an order, 2 of 400 reports were missing with exit code 0. With a Heartbeat among them, one
page repeated for ever.

**Cause:** A page that was cut at its size limit continued at a MsgSeqNum, which the trail took for a cursor.

**Fix:** A page of the trail holds no more items than fit at their greatest length, so it is never cut.

**Test:** `RecordsPropertyTest`, whose `audit` did not end within 60 s without the fix.

**Cost:** Smaller pages.
