# Slow links made log time late

Found by seed 27000639 at 196692df.

**How it showed.** Both followers' messages to the leader were queued, by 0.6 and 5 s. Reports had a TransactTime 0.5 s before their
requests were sent. A scheduled close would have been as late.

**Cause.** A peer's clock was read from its Status, so it [looked slow](../decisions/log-time.md#the-rule) by that message's whole delay.

**Fix.** A Status that follows the answer to a Probe was sent after that Probe, which bounds its delay. Within that bound the peer
confirms a clock that matches the agreed time. The measured round trip would not do: it was 18 ms for the link with 0.6 s.

**Test.** `LogTimeTest.ignoresDelayOfEveryLink`. It was not run on real processes.

**Cost.** A leader whose clock drifts ahead while a majority's links are slow is believed for up to their round trip. A jump never is.
