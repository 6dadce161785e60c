# A reset dropped pending notices that were never written

Found by a model that read the journal and the documented limits.

**How it showed.** A broker sent a cancel in an outage, disconnected before the notice and returned with 141=Y. It got only
the outcome.

**Cause.** A reset numbered only the undelivered reports again, and dropped every stored local message.

**Fix.** It now numbers the runs again through the last undelivered notice, in their order, and the gateway sends that range
as a resend. Putting the notices first would have shown quantities of fills that were still to come.

A BusinessMessageReject is still waived, and gap-filled inside that range. Its RefSeqNum would name another request, and it
has no ExecID by which a broker could discard a repeat.

**Test.** `SequenceResetScenarioTest.sendsAnUnwrittenPendingNoticeBeforeItsOutcome`.

**Cost.** Those messages carry 43=Y. A reset takes the last 65,536 runs at most. The archive lists such a notice under its
first number only. New state from cluster version 4.
