# Failed Logons that were committed out of order locked a broker out

Reproduced from a lead by the model that fixed it.

**How it showed.** After a scheduled reset, Logons 1 and 2 failed at the primary in an outage, and 3 at the backup. The primary restarted, and so committed
last. Logon 4 at the backup got "A scheduled reset is due".

**Cause.** `FailedLogons.addSeries` dropped every series that was older than the stored one, also its own beginning.

**Fix.** It joins the two if the stored series continues the older one. The time of a discard has its own column, so that a journal replay cannot revive a discarded series.

**Test.** `SequenceRepairScenarioTest.joinsASeriesWhoseBeginningIsCommittedLast`.

**Cost.** None. A session still has one stored series, so parts that are more than 8 numbers apart when they commit are not joined.
