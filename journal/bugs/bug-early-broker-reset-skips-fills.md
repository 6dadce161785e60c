# A broker that reset before the close skipped its fills

Found by a model that tested stock FIX engines.

**How it showed.** QuickFIX C++ made its daily reset 5 s before `close-day`, and six Logons got "MsgSeqNum too low". After the close the
reply had 34=1, and ten fills had 3 to 12. The engine expected 7, so it logged out, logged on again and asked from 7. Its application never
got four fills.

**Cause.** That engine counts a Logout whatever its MsgSeqNum. The reply of a scheduled reset passed only the Logouts from after the close.

**Fix.** `EarlyLogoutCounts` counts those between the last reply and the close, and the reply passes them too. A broker cannot have counted
more Logouts than it has sent messages since its reset, so they do not affect a Logon with 34=1.

**Test.** `SequenceRepairScenarioTest.numbersTheFillsAfterAScheduledResetAboveTheLogoutsOfABrokerThatResetEarly`, and its two
`countsNoLogout` cases.

**Cost.** A new region from cluster version 4. An engine that has not counted those Logouts sees a gap before the reply, which a gap fill closes.
