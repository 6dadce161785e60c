# A matcher that was killed every 19 s never took a snapshot

Found by a model that measured restarts at peak flow.

**How it showed.** From its third restart on, the matcher did not recover before the next kill.

**Cause.** During a recovery a snapshot was due only at twice the threshold, which no replay reached. Each restart repeated
the whole replay.

**Fix.** The first snapshot after a start is due at half the threshold, once the matcher has recovered or has replayed for 8
s. A matcher that is killed before it can write one still makes no progress.

**Test.** `CatchUpTest.keepsProgressOfReplayThatEveryRestartInterrupts`. The run at peak flow was not repeated.

**Cost.** One earlier snapshot after each start, which can slow a long replay. A replay that is half done [now takes none](../decisions/restarts.md#no-snapshot-in-a-replay-that-is-half-done).

**On a cluster.** A matcher read its log of a million orders at 5 MB/s, and was killed every 19 s. With 0fc5799f, it took no snapshot and did not
recover in eight starts. With the fix, it took one in each start, and recovered in the third.
