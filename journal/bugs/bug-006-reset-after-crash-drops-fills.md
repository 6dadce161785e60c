# After a gateway crash, a reset dropped fills that were never written

Found by a model that tested the FIX session layer, and by a model that checked a record of clients' requests against every
promise.

**How it showed.** A broker was recovering 200 fills in chunks when it reconnected with 141=Y. The last 60 never came.

**Cause.** `DeliveryTracker` counted the whole gap as delivered 5 s after a Logon that followed a crash.

**Fix.** The timer is gone. The matchers name the first undelivered MsgSeqNum, and only a resend that covers it, or
NextExpectedMsgSeqNum, moves it.

That alone would keep a session's reports for ever. After a crash the broker usually has the last half second of reports,
which no watermark covers, and never asks for them. Trusting the start of its ResendRequest would be a guess again. So after
five minutes the gateway writes the remaining ones unasked, with 43=Y and their original numbers.

**Test.** `SequenceResetScenarioTest.sendsFillsThatWereNotRequestedAfterAGatewayCrash`,
`writesReportsInDoubtAgainSoThatDeliveryAdvances`, and the seeded
`losesNoFillWhateverTheBrokerRequestsBetweenFaultsAndResets`.

**Cost.** A broker without tag 789 gets a few duplicates with 43=Y after a gateway crash. If it resets before them, every
report since the crash repeats with 97=Y. SessionState has a new field.
