# `audit` printed 39=1 for a fill that went out with 39=6

**Found by:** A model that tested backup, restore and the records, and one that checked a record of brokers' messages.

**Symptom:** A partial fill between a cancel's notice and its outcome had another OrdStatus in `audit` than on the wire.

**Cause:** The command ignored the pending status of a numbered message, and `NumberedRun` did not store it.

**Fix:** The command applies it, and from cluster version 4 `NumberedRun` holds it.

**Earlier days:** A day that was numbered before version 4 lacks the status in the archive, and it cannot be derived: a fill has it
only if the notice's connection was still open, and a Logon numbers the fills after an abrupt disconnect exactly as that connection
would have. So `PendingStatusCheck` finds the partial fills between a notice and its outcome, and `audit --date` names them and
exits with 1 after its output. The live audit has the status for as long as the day is retained.

**Test:** `RecordsPropertyTest`, `PendingStatusCheckTest` and `ArchivedNumbersTest.storesPendingStatusFromVersion4`. On a running
cluster of 0fc5799f, the command exits with 1 after the bug's steps, and with 0 without the outage.

**Cost:** One byte per `NumberedRun`.
