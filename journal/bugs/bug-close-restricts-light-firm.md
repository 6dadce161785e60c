# A close restricted a firm that held 2% of the memory budget

Found by a model that checked a record of brokers' messages.

**Symptom.** With 85% used, that firm's orders were refused for 2 s after `close-day`.

**Cause.** The close cleared each session's byte count, and the reclaimer rebuilt them later. Meanwhile the usage was divided by the report counts alone.

**Fix.** The counts from before the close apply until the reclaimer has finished. They are not replicated, so a matcher that loads a snapshot of those seconds lacks them.

**Test.** `SessionBytesTest`.

**Cost.** None.
