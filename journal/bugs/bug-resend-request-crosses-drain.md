# A drain before an unserved ResendRequest lost fills at the next reset

Suspected by a model that tested stock FIX engines, and reproduced by the model that fixed it.

**How it showed.** After a takeover, a fill followed the Logon reply behind the skipped lease. The broker's ResendRequest crossed the
Logout of a stopping gateway, and its next Logon had 141=Y. The fill never came again.

**Cause.** The ResendRequest counted as the broker's first message, which made all written output delivered. But an engine only
queues what lies behind its gap, and discards that at a Logout.

**Fix.** From a ResendRequest until its resend is written, `DeliveryTracker` counts no new message. One behind the venue's Logout ends
the tracking.

**Test.** `SequenceResetScenarioTest.waivesNothingBehindAGapWhoseResendRequestCrossesTheLogoutOfADrain`.

**Cost.** After such a Logout, a reset repeats the last reports with 97=Y.
