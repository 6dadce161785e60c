# A failed Logon with the old numbers passed for a scheduled reset

Found by a model that tested stock FIX engines. The model that fixed it found the case with `set-sequence`.

**How it showed.** A standby engine tried Logon 1004 while the session was logged on. The first engine logged out, and the day closed. Its
next Logon, 1005, got a reply numbered 1 and a ResendRequest. The resent mass cancel of the previous day cancelled a later GTC order. A failed Logon
followed by a raising `set-sequence --inbound` caused the same reset.

**Cause.** A [series of failed Logons](bug-reset-refused-after-failed-logons.md) proved a reset if it began below the session's inbound number.
That number can rise after the series began.

**Fix.** A series counts only if it began after the session's last inbound message and the last `set-sequence --inbound`, with a MsgSeqNum of at most 8.
The last condition needs no clock, so it also holds if the two engines' clocks differ or the standby's number is outdated.

**What remains.** The venue cannot tell two engines apart. If one fails with a series that meets these conditions, and the other then sends an old number at most 8 above
its end, the input is that of one engine that has reset. Ignoring the Logons beside an open connection would not end that, and would lock out a broker
that resets while its old connection is half open.

**Test.** In `SequenceRepairScenarioTest`, the two `takesNoLogonFromBefore` cases, `takesNoSeriesThatBeginsWithAHighSeqNumForAScheduledReset` and
`recordsASeriesAfterAnEarlierDaysFutureSendingTimes`. `refusesTheOldNumbersAfterAFailedLogonOfAnotherEngineThatHasReset` is expected to fail.

**Cost.** Two columns from cluster version 4. A broker whose failed Logons outnumber its previous day's messages is now also refused if none of the first eight counts,
or the first has the SendingTime of its last message.
