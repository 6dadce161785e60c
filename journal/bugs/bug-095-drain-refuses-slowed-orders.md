# A drain refused the orders of a firm that was read slowly

Found by a model that tested outages and drains.

**How it showed.** About 5,900 orders that preceded the broker's Logout were discarded unread, and their resends were
refused.

**Cause.** The second for the broker's Logout ran while the gateway itself was not reading.

**Fix.** It counts from the last suspension or request.

**Test.** `FixSessionMoveTest`.

**Cost.** A drain can take up to 40 s. A stopping gateway waits 1.25 s at most, so drain it first.
