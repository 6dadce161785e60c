# A purge restricted other firms

Found by a model that tested access, budgets and fairness.

**How it showed.** With 76% of the disk budget used, a firm that held 20% was refused for 3.5 s after the flooding firm was
purged.

**Cause.** The usage is divided among the firms by their bytes. Purged reports left their firm's bytes at once, but the usage
only at the compaction.

**Fix.** Purged records that are still in the files take their own part of the usage, which no firm pays for.

**Test.** `StorageLimitScenarioTest.restrictsNoOtherFirmWhileAPurgeIsCompacted`.

**Cost.** None.
