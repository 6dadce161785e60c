# A close reclaimed reports that were written but never read

**Found by** seed 6077000165 on 312ed782, which has a retention of 0. Seed 5070000945 had shown the same on 11ad1b87, and was then judged a documented limit.

**Symptom.** The gateway's output stopped reaching the broker. It wrote two acknowledgements, several queued closes were committed, and the broker's resend got a gap fill for both.
With the default retention, it takes a broker that stays away for four days after such a connection.

**Cause.** A close reclaimed every delivered report, and a report is delivered once it is written to the socket.

**Fix.** From cluster version 5 a close reclaims only confirmed reports, unless the retention is 0. [Bug 115](bug-115-logout-skips-report.md) had already added the confirmations.

**Test.** `ReclaimScenarioTest.resendsAReportThatWasWrittenButNeverReadAfterTwoCloses`.

**Tried.** The same rule for a retention of 0 made the seed pass. But that setting exists to free the disk with the next close, and a confirmation can take
three HeartBtInts. `RecordsTest` and `BackupRepairTest` then waited in vain for their reclaim. So **the seed still fails**, and the limit is documented.

**Cost.** A session that never returns keeps the reports of its last three HeartBtInts. One that has not logged on since the upgrade keeps all that it was sent since its last reset, as far as
they were retained then.

**Not covered.** A pending notice or BusinessMessageReject is still reclaimed once it is delivered.
