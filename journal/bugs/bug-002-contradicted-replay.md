# A replay that contradicted the log's checksum was served

**Found by** two models, which tested matching and upgrades.

**Symptom.** After a whole-cluster restart on a release that replayed the log differently, each matcher logged a checksum
mismatch. They then served the rewritten history, and activated a cluster version that prevented the way back.

**Cause.** `ChecksumGuard` let any majority overrule a checkpoint, so that [one bad leader](../decisions/checksum-vote.md) cannot stop the others.
Replays by the same code agree with each other whether they are right or not.

**Fix.** Only a replica that saw a checkpoint commit may vote against it. One that contradicts a replayed checkpoint sends no vote,
and stops 3 to 4 s after it has caught up, unless a later checkpoint matches or a forced recovery follows. While any mismatch is
open, the matcher shows as recovering, proposes nothing and keeps no snapshot. No message advises emptying a disk.

Logging each confirmation instead would leave the last checkpoint and all logs of earlier releases unprotected.

**Tests.** `ChecksumGuardTest`, whose two earlier cases now run on three matchers. On real processes, data that fbf729a wrote and
0fc5799f replayed differently stopped all matchers, twice. 0fc5799f still opened it, and both documented ways on worked.

**Cost.** If a leader diverges and the others stop before a new leader has written a checkpoint, they need a forced recovery.
Reports after the last checkpoint, of up to one second before a crash, are still unchecked.
