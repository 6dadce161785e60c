# A refused Logon after `sessions set-sequence` made an engine skip a fill

Reproduced from a lead by the model that fixed it.

**How it showed.** `--outbound 50` gave an undelivered fill the number 50, and a pending notice 51. A too-low Logon got a Logout with 34=52. A script that
[counts every Logout](bug-counted-logout-skips-report.md), as QuickFIX C++ does, then asked from 51, and never got the fill.

**Cause.** The command [numbers the reports among undelivered notices](bug-set-sequence-drops-rejects.md) at once, so they precede that Logout.

**Fix.** After such a refusal, the undelivered reports also follow the next reply, with 97=Y.

**What remains.** That engine still skips a notice or BusinessMessageReject that has the operator's number, as after any connection that lost one.
Numbering those again behind the Logout was tried and undone. Their earlier numbers can still be resent, so the test below got a notice twice, which is
[an earlier bug](bug-raised-number-doubles-notices.md), and with any engine. `repeatsANoticeAtTheOperatorsNumberAfterRefusedLogons` is expected to fail.

**Test.** `SequenceRepairScenarioTest.repeatsAFillAtTheOperatorsNumberAfterARefusedLogon`.

**Cost.** An engine that does not count the Logout gets those reports twice, each time with 97=Y.
