# A delayed message confirmed reports that never arrived

Found by a model that tested stock FIX engines under packet loss.

**How it showed.** QuickFIX/J lost 83 reports at a scheduled reset. In a script, a partition kept a fill from the broker and delayed its
Logout by 4 s. The fill did not follow the reset.

**Cause.** A message confirmed the output up to a fixed time before the gateway parsed it, however long it had been on its way.

**Fix.** That time now counts from its SendingTime. `SendingTimeEstimator` converts it by the offset of the connection's least delayed
message, so the clocks need not agree.

**Test.** `SequenceResetScenarioTest.takesNoDelayedLogoutForAConfirmationOfLaterReports`.

**Cost.** Sessions with a scheduled reset parse SendingTime twice. If a broker's clock steps back, its confirmations lag by that step.
