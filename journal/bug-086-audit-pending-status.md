# `audit` printed 39=1 for a fill that went out with 39=6

**Found by:** A model that tested backup, restore and the records, and one that checked a record of brokers' messages.

**Symptom:** A partial fill between a cancel's notice and its outcome had another OrdStatus in `audit` than on the wire.

**Cause:** The command ignored the pending status of a numbered message, and `NumberedRun` did not store it.

**Fix:** The command applies it, and from cluster version 4 `NumberedRun` holds it.

**Open:** A day that was numbered before version 4 lacks it in the archive. Deriving it from the preceding notice was
considered and not built: the status also depends on whether the notice's connection was still open, which the archive
does not record. The live audit has it for as long as the day is retained.

**Test:** `RecordsPropertyTest`. `ArchivedNumbersTest.storesPendingStatusOfDayArchivedUnderVersion3` is expected to fail.

**Cost:** One byte per `NumberedRun`.
