# A Logout or Reject ahead of a gap made QuickFIX C++ skip a fill

Found by models that tested stock engines, and left open in release 0.3.0.

**How it showed.** A connection failed with fills unread, and the next Logon was refused. Or the ResendRequest took over 1 s, and a drain's Logout
overtook it. Or a malformed order left just ahead of the ResendRequest. The engine counted the Logout or Reject, and asked from one number later.

**Cause.** A written report counted as received, no report could repeat at the same gateway, and 1 s of silence or any first message counted as
"no gap".

**Fix.** See [the decision](../decisions/refused-logons.md). It also ends the repeats after a standby with a fast clock, and a takeover's reuse of
a Logout's number.

**Test.** In `CountedLogoutScenarioTest`: `repeatsAFillThatTheBrokerDidNotReadBeforeItsConnectionEnded`, `deliversTheFillsFromBeforeARestartAfterARefusal`,
`sendsNoLogoutAheadOfAResendRequestThatIsDelayedByOverASecond` and `defersTheRejectOfAnOrderThatMayPrecedeTheResendRequest`.

**What remains.** A ResendRequest that arrives over 250 ms after a request that overtook it. A TestRequest before each first Reject would end that,
but would change what every reconnected broker sees.

**The order of the repeats.** The first fix let the engine recover the later reports under their old numbers, and so before the repeat of the
skipped one. A resend that begins among those old numbers now gap-fills them (`deliversASkippedFillBeforeTheLaterOnes`).

| other option | why not |
| --- | --- |
| No Logout while a message is unconfirmed | A too low Logon after a clean Logout must get both numbers, and the last 2 s before that Logout are unconfirmed. |
| Always gap-fill the old numbers | It needs no field in the Logon's grant, but a resend from 1 would lose the originals for every engine. |

The first attempt lost reports in seed 6,000,000,105, because the Logon of a deferred reset still got the range of the old numbering.

**The upgrade.** A model found that reports which were written on 0.3.0 counted as confirmed. Now the activation of version 5 takes all
since the last reset as unconfirmed (`repeatsTheFillsThatTheBrokerDidNotReadBeforeAnUpgrade`). A bound by count or time would be a guess, because a backlog
of any age can have been written last. A Logon that 0.3.0 itself refused left no trace in the state, so its skip cannot be repaired.

**Seeds.** Seeds 6,000,000,111 and 196 found that any Logon passed for a due reset if the gateway had lost every record since the last one, because
the committed inbound number was still 1. The reply was then numbered below what the broker had received. Only a Logon numbered 1 now passes, unless no number was ever used.
