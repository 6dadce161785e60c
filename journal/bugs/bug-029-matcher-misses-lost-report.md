# A matcher never learned that a report was lost

Found by a model that ran `.ci/run` on a fresh clone.

**How it showed.** With one report damaged on all three matchers, two stopped with the file's name within 110 ms. The third
logged "waits for an intact copy" until `DamagedStateFilesTest` timed out.

**Cause.** A matcher sent `RecordLost` once and exited. A peer that did not get that message, or whose link had been replaced,
needed the answers of matchers that no longer ran. How the message was lost in that run is not known; a link that fails a write
closes without reading what has arrived.

**Fix.** `LossShutdown`: a matcher that knows of the loss keeps answering and repeats `RecordLost` every 100 ms, until every other
member has sent its own. It stops after 5 s without that. A request for records that stays unanswered is now repeated too,
since a stalled engine drops messages; that was found by reading.

**Test.** `RecordExchangeTest.stopsEveryMatcherWhenLastMessagesOfFirstStoppedOneAreLost` and
`repeatsRequestThatStalledEngineHasDropped`.

**Cost.** The stop comes 100 ms later, or 5 s later beside an earlier release.

**On a cluster.** One matcher's links passed a proxy that delayed bytes by 150 ms, and discarded them at a close. With 0fc5799f, that matcher
still ran 20 s after the first had stopped. With the fix, all three stopped for the lost report.
