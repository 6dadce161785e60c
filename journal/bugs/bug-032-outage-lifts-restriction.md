# An outage lifted a storage restriction

Found by a model that tested access, budgets and fairness.

**How it showed.** A restricted firm sent status requests while the majority was paused for 20 s, and took a 200 MiB disk
budget from 77% to 171%.

**Cause.** A restriction ended 1 s after the leader's last BudgetState, and every 380=4 was stored. An unrestricted firm
could do the same, up to its lease.

**Fix.** A restriction lasts while there is no leader. The leader also tells each gateway how many bytes of uncommitted
records fit below 85% of the budgets. Beyond that, the gateway restricts all firms by itself.

A model that tested outages found that seven firms' reserves still took 200 MiB from 56% to 97%. The reserves now end once the
backlog is a quarter above its limit.

**Test.** `StorageLimitScenarioTest.storesNoMoreOfAnOutageThanFits` and
`SessionAdmissionTest.keepsARestrictionUntilALeaderHasBeenSilentAboutIt`.

**Cost.** Two fields in BudgetState, which is now sent at least once a second. In an outage that would fill a budget,
requests other than cancels of live orders finally get unstored rejects. A gateway that starts during an outage has no
sessions, and so needs no limit.
