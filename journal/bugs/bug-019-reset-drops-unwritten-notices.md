# A reset dropped pending notices and rejects that were never written

Found by a model that read the journal and the documented limits, and for rejects by one that tested the core under faults.

**How it showed.** A broker sent a cancel in an outage, disconnected before the notice and returned with 141=Y. It got only
the outcome. Orders that were refused with 380=4 after a disconnect got no response at all.

**Cause.** A reset numbered only the undelivered reports again, and dropped every stored local message.

**Fix.** It now numbers the runs again through the last undelivered local message, in their order, and the gateway sends that
range as a resend. Putting the notices first would have shown quantities of fills that were still to come.

A first version gap-filled the rejects, because their RefSeqNum belongs to the old numbering. That left requests without a
response, so they are now sent, and 97=Y tells the broker which numbering is meant.

**Test.** `SequenceResetScenarioTest.sendsUnwrittenRejectsAndNoticesInTheirOrder`.

**Cost.** Those messages carry 43=Y. A reset takes the last 65,536 runs at most. New state from cluster version 4.
