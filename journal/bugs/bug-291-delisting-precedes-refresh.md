# Bug 291: a delisting was announced while the FIX subscriber's book was still crossed

**Found by:** a model that tested the clients and connectors.

**Symptom:** After an auction, a halt and a delisting, SecurityStatus 326=4 preceded the refresh that deleted the crossed levels. A second change of the phase in an uncross's batch was
sent twice, and the first never.

**Cause:** `LevelPublisher` deferred a phase only if the previous one was the auction, and then sent whichever phase the book had at the batch's end.

**Fix:** The end of a halt without trading is deferred too, as is every later phase of that batch, each with its own value.

**Test:** `LevelPublisherTest.delistingFollowsTheRefreshOfAnAuctionsBook`.
