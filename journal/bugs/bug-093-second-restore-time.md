# A second restore printed the time of the first loss

**Found by:** A model that tested backup, restore and the records.

**Symptom:** After restoring a backup from before `resume`, `force-recovery` gave the earlier recovery's time.

**Cause:** The state kept only the first time of a suspension.

**Fix:** It also keeps the latest, and the note gives both. Replacing the first would mislead brokers that have not yet
reconciled the first loss.

**Test:** `DataLossRecoveryTest`.

**Cost:** A state region, from cluster version 4.
