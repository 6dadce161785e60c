# A broker that was offline at a scheduled reset lost its fills

Found by a model that tested the FIX session layer.

**How it showed.** It logged on with its old number, got a reply numbered 1 with 20 fills behind it, and logged out with
"MsgSeqNum too low". After 141=Y the fills were gone.

**Cause.** A due reset applied to a Logon with any MsgSeqNum, and the broker's Logout counted as proof that it had accepted
the reply.

**Fix.** While a reset is due, a Logon that continues the old numbers gets a Logout that says so. Requiring MsgSeqNum=1 would
lock out a broker that has reset and whose first attempt failed, so any number below the old one is accepted. A Logout no
longer counts as a response.

**Test.** `SequenceResetScenarioTest.refusesTheOldNumbersOfABrokerThatMissedAScheduledReset` and
`waivesNothingForABrokerThatAnswersTheReplyWithALogout`.

**Cost.** Such a broker cannot log on until it resets. The refusal applies from cluster version 4.
