# SIGTERM left the session of a slow reader open

Found by a model that tested the fixes of Logouts and deferred Rejects.

**How it showed.** A broker read a resend at 20 kB/s or not at all, and sent a malformed order. Its gateway got SIGTERM without a drain. The backup's Logon reply skipped
5,000,000 MsgSeqNums, and the order got no answer.

**Cause.** A connection closes once its output is written, or after the 10 s timeout of a slow reader. The gateway exited after 3 s, so it neither replaced the deferred
Reject nor wrote a closing record.

**Fix.** The gateway closes its remaining connections 2.5 s after SIGTERM.

**Test.** `CountedLogoutScenarioTest.closesTheSessionOfASlowReaderBeforeTheGatewayExits`.

**Cost.** A slow reader has 0.5 s less to catch up, and gets the rest by a resend. A closing record that is not durable within those 0.5 s is still lost, as in a crash.

**Still open.** A model that tested this fix found that, in an outage, a slow reader that keeps sending still gets no closing record. Its last requests need 1.1 s to settle, and
have 0.5 s. No fix was built; an earlier disconnect without a leader is the one to try. `closesTheSessionOfASlowReaderThatSendsDuringAStopInAnOutage` is expected to fail.
