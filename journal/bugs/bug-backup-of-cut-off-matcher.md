# The backup of a cut-off matcher was stale

**Found by:** A model that tested the operator's tools.

**Symptom:** `backup matcher-2` exited with 0, and its restore lacked an order that had been acknowledged 5 s earlier.

**Cause:** A cut-off matcher stays a follower, and its snapshot only had to reach its own last entry. `audit` chose its
matcher in the same way.

**Fix:** Both commands take the leader's commit index, and read only from a matcher that has applied it. Otherwise they
exit with 3.

**Test:** `CurrentMatchersTest`.

**Cost:** If no follower catches up within 3 s, they read from the leader.
