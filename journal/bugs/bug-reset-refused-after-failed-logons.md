# Failed Logons after a scheduled reset reached the old numbers

Found by a model that tested the fixes of Logons and resets.

**How it showed.** A broker that had sent two messages that day reset on schedule. Its Logons 1 and 2 met an outage, and
every later one got "A scheduled reset is due".

**Cause.** Its Logon 3 is byte for byte that of a broker that has [missed the reset](bug-009-missed-scheduled-reset.md).

**Fix.** The failed Logons tell the two apart. `LogonAttempts` keeps the first of a series of authenticated ones with rising
numbers, and the state machine judges the series by that number, if it was sent after the last accepted Logon. After each failure the gateway also puts
the series in its record stream, so it outlasts a restart and counts at the other gateway. On real processes, two Logons in an outage and a killed gateway
locked the broker out before that change, and not after it.

**What remains.** The series is unknown if no gateway read and authenticated its start, or that gateway died or is cut off before it could commit it. The
venue then has the same input from both brokers. Resetting one that has missed the reset loses fills and repeats its old mass
cancels, and continuing the old numbers skips the orders that the other has queued.
So it still refuses.

**Why no rule covers every case.** An engine uses up a MsgSeqNum when it writes a Logon, also if the gateway dies before it reads or
journals it. Let the old inbound number be 3. One broker resets and loses Logons 1 and 2 in that way. Another misses the reset and
sends nothing. Both then send the same Logon 3 without tag 789, to a venue in the same state. The first needs a reply numbered 1, and the second
its old number. A Logon with a wrong password must count as never received, because anyone could otherwise cause the reset of the
second broker.

**Test.** `SequenceRepairScenarioTest.acceptsABrokerWhoseFailedLogonsAfterAScheduledResetReachItsOldNumber`,
`acceptsABrokerAtTheBackupWhoseLogonsAfterAScheduledResetFailedAtThePrimary` and the two `takesNo` cases.
`acceptsABrokerWhoseLogonsAfterAScheduledResetWereNeverRead` is expected to fail.

**Cost.** Two fields in `Logon`, a `LogonSeries` in the log for each such failure, and a new region from cluster version 4.
