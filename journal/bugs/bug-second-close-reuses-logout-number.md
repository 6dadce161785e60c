# After a second close, a reply reused the number of a Logout

Found by a model that tested the FIX session layer.

**How it showed.** While a scheduled reset was due, an invalid Logon got a Logout with 34=1. After another close, the reply had 34=1 too.

**Cause.** Every close cleared the count of such Logouts.

**Fix.** A close keeps it if the reset is already due.

**Test.** `SequenceRepairScenarioTest.numbersTheReplyAboveALogoutFromBeforeASecondClose`.

**Cost.** An engine that has reset again sees a gap before the reply, which a gap fill closes.
