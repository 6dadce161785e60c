# Three mass status requests overran the disk budget

Found by a model that tested access, budgets and fairness.

**How it showed.** A firm at 68% of 400 MiB sent three requests. The usage reached 115%, and every firm's orders were
refused.

**Cause.** The restriction was checked only when a request arrived.

**Fix.** The leader commits `RefuseStatusJobs` for each restricted session that has requests in progress. Each then ends with
one report that names the storage limit. A committed set of restricted sessions was rejected, because it can exceed a log
entry.

**Test.** `StorageLimitScenarioTest.endsMassStatusAnswersOnceTheirFirmIsRestricted`.

**Cost.** One command and one state region. The answers go on for up to 50 ms and a commit after the limit.
