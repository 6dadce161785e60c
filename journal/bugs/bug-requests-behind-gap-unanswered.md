# Requests behind a gap got no response

Found by a model that tested stock FIX engines and TLS, and by a model that checked a record of clients' requests against
every promise.

**How it showed.** Beyond the 256 KiB that are kept behind a gap, 857 requests got nothing until the broker's next Heartbeat.
Requests that were kept got nothing if the broker reset on that connection.

**Cause.** `InboundSequence` forgot a dropped number, and a reset discarded the queue.

**Fix.** The gateway asks for the dropped numbers after 250 ms without input. Asking at once would repeat a resend that is
already under way. At a reset, the kept requests count as gap-filled: a cancel is applied, and a new order is refused.

**Test.** `FixSessionRecoveryTest.asksForMessagesThatItDroppedBehindAGapWithoutFurtherInput` and
`passesRequestsBehindAGapAsStaleBeforeAReset`.

**Cost.** None.
