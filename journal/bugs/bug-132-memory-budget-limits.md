# The memory budget ignored a parent cgroup and the tables' handle limits

Found by a model that read other systems' public bug reports, and by one that reviewed the design.

**Symptoms.** Under a systemd slice with 4 GiB, a matcher's budget followed the host's memory. With a large `memory_budget_mib`, the 2³¹ words of the
ClOrdIDs' `TextPool` would fill before any restriction, and the engine would then refuse cancels. The second was inferred from the code.

**Causes.** The JDK's total memory covers only the process's own cgroup. The budget counted bytes, and no handles.

**Fix.** `CgroupMemoryLimit` takes the lowest limit along the cgroup's path. Each `TextPool` and `RecordPool` reports by how much it can grow, and the
budget is at most the used state plus the least of those. Restrictions and suspensions then apply as for any budget.

| rejected | reason |
| --- | --- |
| Refusing a setting above 16,384 | It breaks working configurations, and ClOrdIDs are at most about 60% of the state. |
| Counting free texts as room | They serve only texts of their own size, so the table could still fill after brokers change their format. |

**Tests.** `CgroupMemoryLimitTest`, `GrowthLimitTest`, and `StorageLimitScenarioTest.lowersAMemoryBudgetToWhatTheHandlesOfTheClOrdIdsCanAddress`.
No test fills 16 GiB.

**Cost.** The table never shrinks. After a day that has nearly filled it, later days are restricted well below the setting.
