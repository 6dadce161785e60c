# `audit` printed 39=1 for a fill that went out with 39=6

**Found by:** A model that tested backup, restore and the records, and one that checked a record of brokers' messages.

**Symptom:** A partial fill between a cancel's notice and its outcome had another OrdStatus in `audit` than on the wire.

**Cause:** The command ignored the pending status of a numbered message, and `NumberedRun` did not store it.

**Fix:** The command applies it, and from cluster version 4 `NumberedRun` holds it. Days that were archived earlier lack
it for good.

**Test:** `RecordsPropertyTest`.

**Cost:** One byte per `NumberedRun`.
