# A raised outbound number doubled the undelivered notices

Found by a model that tested stock FIX engines.

**How it showed.** After `set-sequence --outbound 1000` and `--outbound 2000`, a cancel got 150=6, 150=4 and 150=6 again. So it did after one such command and 141=Y.

**Cause.** The command [copies the undelivered notices](bug-set-sequence-drops-rejects.md), and a raised number leaves the originals resendable. The next
renumbering copied both.

**Fix.** A renumbering starts no earlier than the previous one's copies. Dropping the old runs at a raise was rejected, because a broker may still ask for them.

**Test.** The two `numbersANoticeOnce` cases of `SequenceRepairScenarioTest`.

**Cost.** A column from cluster version 4.
