# The history was gone once every disk had been replaced

**Found by:** A model that read the journal and the documented limits.

**Symptom:** It was a documented limit: a node on a new disk started with an empty `history/`.

**Cause:** Each line existed only on the node that wrote it.

**Fix:** Every node sends its lines to every matcher, and matchers send each other their copies too. The receiver drops
lines that it has, so a new link simply starts from the beginning. A follower is shown as `recovering` during the first
transfer. The log was no option, since incidents are recorded while it cannot commit. The copies have files of their
own, so that the end of a node's own file still holds its latest incidents, which is all that `status` reads.

**Test:** `HistoryReplicationTest.keepsEachCommandOnceThroughReplacementOfEveryDisk`.

**Cost:** Two messages. Each matcher stores every node's lines and keeps a hash of each in memory. Each new link carries
the sender's whole history, 16 KiB at a time.
