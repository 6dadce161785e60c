# Bug 191: `watch --once` prints an outdated book, and a snapshot request gets an incremental refresh

**Found by:** a model that tested the feeds with stock clients.

**Symptom:** While another subscriber read a snapshot slowly, `watch --once` printed a bid that had been replaced 5 s earlier. In an auction, 263=0 got a W without the indicative price, and then an X.

**Cause:** Any snapshot that was still being read was shared, and `watch` printed at Login Accepted, before the replay. The indicative price had only the encoding of a refresh.

**Fix:** An older snapshot is shared only while two are being read. The learner sends a heartbeat as soon as a replay has ended, also on a busy feed, and `watch` prints from then on. With 263=0 the
indicative price is an entry of the W. A subscription gets it as before.

**Test:** `BinaryPortTest.snapshotIsCurrentWhileAnOlderOneIsBeingRead`, `BookViewTest` and `LevelPublisherTest.snapshotRequestGetsTheIndicativePriceInItsOnlyMessage`.

**Cost:** Up to four snapshots instead of three. At a learner of 0.4.0, `watch` starts only after 50 ms without a message.
