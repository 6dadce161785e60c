# Reports directly behind a takeover's reply broke two stock engines

Found by a model that tested public FIX engines.

**How it showed.** jspurefix 5.11.4 ends its session if a report arrives while it prepares a resend, after it has stored that report's number, and so
lost a fill. Philadelphia 2.0.0 sends a ResendRequest for each message above its gap. With 2,000 missed fills it asked 2,001 times, got 4 million
messages, and waited 30 s for a cancel.

**Cause.** The reports followed the reply at once, above the skipped numbers, and every request was served in full.

**Fix.** `RecoveryHold` keeps new messages back until the broker has filled its gap and asked for the venue's. A resend ends before the held messages,
and open-ended requests merge.

Holding everything would not do: Philadelphia notices its gap only at the message after the reply, so one message passes. Requests with an end are
not merged, because no engine repeats those by itself.

**Test.** `RecoveryHoldScenarioTest`, and `servesIdenticalOpenEndedRequestsOnce` and `mergesWaitingRequestsAndEndsAGapFillAtTheLaterBegin` of `ResenderTest`.

**Cost.** A broker that neither asks nor trades gets its missed reports 0.5 s later. With a round trip above 0.5 s, only the merging helps.
