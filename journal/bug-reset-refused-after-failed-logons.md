# Open: failed Logons after a scheduled reset can reach the old numbers

Found by a model that tested the fixes of Logons and resets.

**How it showed.** A broker that had sent two messages that day reset on schedule. Its Logons 1 and 2 met an outage, and
every later one got "A scheduled reset is due".

**Cause.** Its Logon 3 is byte for byte that of a broker that has [missed the reset](bug-009-missed-scheduled-reset.md).

**What was considered.** That the broker answered the reset's Logout proves nothing, since an engine may answer it and keep
its numbers. Resetting such a broker loses fills and repeats its old mass cancels. Continuing the old numbers would silently
skip the orders that a reset broker has queued. The refusal is safe for both, so it stays.

**Test.** `SequenceRepairScenarioTest.acceptsABrokerWhoseFailedLogonsAfterAScheduledResetReachItsOldNumber`, expected to
fail.

**Cost.** That broker must log on with 141=Y.
