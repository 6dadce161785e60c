# One firm's long reports restricted another firm

Found by a model that checked a record of brokers' messages.

**Symptom.** A firm added 30% of a disk budget on 40 sessions and went on trading. One that had added 18%, within its equal share, was refused at 76%.

**Cause.** A session with under 10,000 reports was charged 150 bytes for each. Above that, 8 evenly spaced samples could all hit one kind of report.

**Fix.** Every session is sampled, at 4 to 64 pseudo-random positions. A firm's part is still an estimate.

**Test.** `ReportStreamsTest`.

**Cost.** From 72% of the budget, four lookups for each small session every 50 ms.
