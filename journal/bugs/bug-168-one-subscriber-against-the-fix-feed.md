# Bug 168: one subscriber hangs, delays or crashes a learner's FIX feed

**Found by:** a model that tested hostile and oversized input, and one that tested the market rules.

**Symptom:** With 10,000 subscriptions to one instrument's trades, a sweep of 30,000 orders left other firms without a response for over 20 s. 500 depths of 20 instruments
exhausted a heap of 1 GB. 100,000 subscriptions that received nothing delayed every trade by 5 s.

**Cause:** Three costs grew with numbers that a subscriber chooses. Trades were copied for every subscription, also after its socket was closed. Each depth kept its own
levels and buffers, even in a request for trades only. The pause between refreshes counted every subscription of a changed instrument.

**Fix:** Messages refer to shared entries (bug 237), and a closed output gets nothing. All depths of a side share one copy of its best levels, a depth is encoded only if
its levels changed and an open connection needs it, and a connection may have 16 depths of levels. A request without levels has no depth. The pause counts only subscriptions that
got entries, and 20 of each connection, and is at least as long as the refresh took. A view's subscriptions are a set, since removing 100,000 from a list was quadratic.

**Result:** On real processes, the other firm waited at most 0.39 s during the sweep, the learner survived the 500 depths, and the trades came within 10 ms.

**Rejected:** A limit on one connection's subscriptions to a symbol. It refuses requests that are cheap, and ten sessions would multiply it.

**Test:** `LevelPublisherTest.duplicateSubscriptionsDisconnectOnlyTheirOwnSubscriber`, `subscriptionsOfOneConnectionAddAtMostOneMillisecondToThePause`, and
`FixPortTest.eachOfSixteenDepthsGivesTheReportedLevelsAndFurtherOneIsRejected`.

**Cost:** A 17th depth is rejected. A connection with thousands of busy subscriptions gets refreshes more often than before, so it must read more.
