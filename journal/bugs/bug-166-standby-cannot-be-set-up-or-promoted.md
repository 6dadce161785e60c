# Bug 166: a standby fails with TLS, on the documented layout, or with one flipped bit

**Found by:** a model that tested recovery and the standby on real processes, and one that tested the feeds.

| symptom | cause | fix |
| --- | --- | --- |
| `init-standby` exited with 2 for every venue with TLS, and then with "already exists". | It read the new file, whose TLS tables name files that the operator adds later. | The tables are appended last. A failure deletes the new `cluster.toml`. |
| `AccessDeniedException` for `promotion-backup` | That directory lay beside the data directory, whose parent belongs to root. | It lies inside. |
| "learner-0 has no intact copy" at every attempt | A block was given up only if every matcher had reclaimed its day. | In a promotion, the learner's own answer decides. |
| The same for a damaged report, which a model had predicted from the code | The copy waited for a repair from the lost matchers. | With `stop_on_lost_report = false` on the standby, the promotion names the file and goes on. Otherwise the error names that setting, since the spare matchers would stop. |

**Test:** `StandbyFilesTest`, and `StandbyTest.promotesLearnerWithDamagedOldDayInsideItsDataDirectory`.

**Cost:** None.
