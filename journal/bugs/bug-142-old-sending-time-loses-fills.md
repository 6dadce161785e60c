# Bug 142: Engines discarded fills with an old SendingTime

**Found by** a model that tested stock FIX engines.

**Symptom.** Stock engines rejected and counted the fills that they reached over 120 s late: behind a long resend, or in the backlog of a Logon.

**Cause.** The venue ignored the Rejects.

**Fix.** A Reject with 373=10 logs the session out, and the next Logon repeats the messages from its RefSeqNum on. The earlier ones count as confirmed, so each connection makes progress.

**Test.** `ConfirmationScenarioTest.repeatsTheReportsFromOneThatIsRejectedForItsSendingTime` and `repeatsAReportThatAPausedEngineRejectsAfterItsDisconnection`.

**What failed.** The first fix never saw the Rejects. The broker's kernel had taken nearly all of 13,000 fills, and the venue closed the connection as a slow reader's after 13 s. `LateRejectReader` now reads on, until the first request: a model showed that a broker otherwise sent its cancels into that socket unawares. For the same reason, setting SendingTime at the socket write would not have helped.

A model that tested the fix then showed that engines check SendingTime before MsgSeqNum. A new fill that passed a resend was rejected first, which confirmed the unread resend.
Such a Reject now confirms nothing, until the answer to a TestRequest proves that no lower one follows (`repeatsALongResendFromTheLowestRejectBeforeTheAnswerToATestRequest`).
A limit on the resend's length came first, and lost the end of a longer one. The end of the stream is no proof either, because a failed connection ends too.

The same model lost 92 of 300 fills in a drain, whose wait for the Logout ended before the engine's Reject. The late reader now covers an unanswered Logout (`repeatsAReportThatASlowEngineRejectsAfterADrain`).

**A lost Reject.** Engines gap-fill it, so it looks like two lost Heartbeats after the report was accepted. The interface demands a repeat in the first run and forbids it in the second, and the
venue cannot tell them apart. It repeats, because a duplicate with 97=Y is harmless and a lost fill is not. It does so only when a Reject is possible: the Logon's MsgSeqNum is too high by two, and
its SendingTime is 119 s after that of an unconfirmed message. That is the engine's own comparison, on its own clock (`repeatsAnOldUnconfirmedReportIfItsRejectMayBeLost`).

**What remains.** A lost Reject of an engine whose MaxLatency is below the default. To repeat at every Logon with a gap would cover that, and turn most resends into repeats.

**Cost.** One reconnection for such a broker, and at most one half-closed socket for each session. Records without a body are 8 bytes longer, and touch one more cache line.
