# Held requests were misordered at large sequence numbers and epochs

**Found by** a model that read the changes of the last release.

**Symptom.** `RequestPositions.isSentAfter` was wrong for a MsgSeqNum from 2^32 on, and after a forced recovery from 2037 on. It was shown
in a unit test, not on a cluster.

**Cause.** A position holds 32 bits of the MsgSeqNum, and its epoch reached the sign bit.

**Fix.** From cluster version 4 a further region holds the rest of a larger MsgSeqNum. Positions are compared without sign.

**Tests.** `RequestPositionsTest`.

**Cost.** One state region, which is empty otherwise. The epoch of a forced recovery fits until 2054.
