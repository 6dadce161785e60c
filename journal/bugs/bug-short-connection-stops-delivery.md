# After one silent connection, no report counted as delivered again

Found by a model that tested stock FIX engines and TLS.

**How it showed.** A drop copy reconnected before its first Heartbeat. Two closes later, 141=Y repeated all 4,002 reports
with 97=Y.

**Cause.** The broker had the reports of that connection and never asked for them, so the gap stayed for ever.

**Fix.** The [unrequested resend](bug-006-reset-after-crash-drops-fills.md) closes such a gap after five minutes, counted
across the connections at one gateway. Counting a silent connection's output as delivered would lose it if the broker had
never seen the reply.

**Test.** `SequenceResetScenarioTest.advancesDeliveryAlthoughEveryConnectionIsShort`.
`repeatsReportsWithPossResendAndOriginalExecIdAtAResetSoonAfterAConnectionLoss` covers an earlier reset.

**Cost.** A reset within those five minutes still repeats the reports since the gap, with 97=Y and their original ExecIDs.
The [FIX specification](../../docs/fix-spec.md) allows that across a reset, so it is not a known issue.
