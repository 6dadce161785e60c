# Old MsgSeqNums passed for a scheduled reset, and resent cancels executed again

Found by a model that tested stock engines, and widened by one that read the rules.

**How it showed.** While a reset was due, a Logon with an old number got the reply 1 and a ResendRequest. The engine resent the previous day's
cancels, which ended later orders.

**Cause.** Two guesses. A recorded series of failed Logons let a number at or above the old one pass, and any number below the old one passed anyway.

**Fix.** The series is gone. The second guess stays, because one failed Logon would otherwise lock out an engine that resets on a schedule, but it
executes nothing: the state machine keeps that Logon's MsgSeqNum, and every gateway refuses the cancels and mass cancels below it.

**Test.** `refusesTheCancelsThatFillTheGapOfAScheduledReset` and `refusesTheOldNumbersAfterAFailedLogonOfAnotherEngineThatHasReset` of `SequenceRepairScenarioTest`.

**Cost.** A broker whose failed Logons outnumber its previous day's messages always needs 141=Y. A cancel that was queued before the day's first Logon is refused.
