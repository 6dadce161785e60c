# A healthy cluster refuses orders for seconds after an outage (open)

Found by a model that read the journal.

**How it showed.** After an outage of 4 s at peak flow, rejects went on for 2 to 5.7 s.

**Cause.** A gateway transmits no order until the records of the outage's responses are out, and each request that becomes
late meanwhile adds one. See [outage-recovery.md](outage-recovery.md).

**Fix.** None was built. Sending orders first could leave an earlier request without an answer or a resend after a crash. Not
reading the sockets during the recovery would only hide the wait from the deadline. What remains is to make a late request
cheaper for the engine, for example with one record for a run of rejects.

The 159 refusals of `holdfast bench long-day` at 62% of its disks were not examined again.

**Test.** `OutageRecoveryScenarioTest.endsRefusalsSoonAfterAnOutageWithBusyMatchers`, which is expected to fail.

**Cost.** None.
