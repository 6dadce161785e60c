# Bug 237: a close or a mass cancel disconnects FIX subscribers, or crashes the learner

**Found by:** a model that tested the clients and connectors.

**Symptom:** The close of 250,000 levels disconnected a subscriber without a backlog as slow. With 400 subscribers and 150,000 levels, a learner with a heap of 2 GB exited. With the
default heap, a mass cancel disconnected 342 of them, and in other runs both feeds became unavailable.

**Cause:** `LevelPublisher.sendRefreshes` copied a whole refresh into every subscriber's buffer in one call. The limit of 8 MiB counted bytes that the socket had never been offered,
and the total of 256 MiB was checked only afterwards.

**Fix:** A connection has a queue of messages that refer to `SharedEntries`. `OutputScheduler` copies 32 KiB at a time to each socket that has taken its earlier output, and
4 MiB in one iteration. A long message is streamed, with a checksum that is computed once for all. The memory of all queues is counted as it is added. One refresh counts for
at most 1 MiB of a subscriber's backlog, so a subscriber that falls behind over many refreshes is still disconnected at 8 MiB. The limit on all socket buffers now closes the largest,
not the largest so far.

**Result:** All 400 subscribers, and the order-by-order subscriber, stay connected through the close and the mass cancel. On an overloaded machine, the mass cancel made the feed stale for 0.6 s.

**Rejected:** Disconnecting after some time above 8 MiB: 400 copies of a close take seconds through no fault of a subscriber. Dropping the FIX port's books when its ring stays full:
no step of that loop is long enough any more.

**Test:** `LevelPublisherTest.largeRefreshIsSharedAndCopiedAsTheSocketsAcceptIt`, `sessionMessageFollowsTheRefreshThatHasStarted` and `subscriberThatFallsBehindOverManyRefreshesIsDisconnected`.

**Cost:** The FIX loop allocates three small objects for each message, and one array for each changed side of a view. A Heartbeat or a Logout overtakes the messages that are still queued,
and a Logout drops them. A single refresh of over 256 MiB, or about 7 million levels, still disconnects its subscribers.
