# Bug 142: Engines discarded fills with an old SendingTime

**Found by** a model that tested stock FIX engines.

**Symptom.** Stock engines rejected and counted the fills that they reached over 120 s late: behind a long resend, or in the backlog of a Logon.

**Cause.** The venue ignored the Rejects.

**Fix.** A Reject with 373=10 logs the session out, and the next Logon repeats the messages from its RefSeqNum on. The earlier ones count as confirmed, so each connection makes progress.

**Test.** `ConfirmationScenarioTest.repeatsTheReportsFromOneThatIsRejectedForItsSendingTime` and `repeatsAReportThatAPausedEngineRejectsAfterItsDisconnection`.

**What failed.** The first fix never saw the Rejects. The broker's kernel had taken nearly all of 13,000 fills, and the venue closed the connection as a slow reader's after 13 s. `LateRejectReader` now reads on, until the first request: a model showed that a broker otherwise sent its cancels into that socket unawares. For the same reason, setting SendingTime at the socket write would not have helped.

A model that tested the fix then showed that engines check SendingTime before MsgSeqNum. A new fill that passed a resend was rejected first, which confirmed the unread resend.
Such a Reject now confirms nothing, if the resend is unfinished or has at most 4,096 messages (`repeatsAResendIfANewReportIsRejectedAheadOfIt`).

**What remains.** A Reject that is lost with its connection, since engines gap-fill it. And a pause after a longer resend is completely written: its Reject looks like that of
a message which was queued during the resend. The lowest RefSeqNum until the connection ends would tell them apart.

**Cost.** One reconnection for such a broker, and at most one half-closed socket for each session.
