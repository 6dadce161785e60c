# `audit --order-id` omitted the order's 150=A notice

**Found by:** A model that tested backup, restore and the records.

**Symptom:** Only the order's first ClOrdID selected the notice.

**Cause:** The notice has no OrderID, and precedes the report that ties its ClOrdID to one.

**Fix:** The first pass gives such a notice the OrderID of its outcome.

**Test:** `RecordsPropertyTest`.

**Cost:** `--order-id` reads the trail twice.
