# Bug 158: `force-recovery` beside a leader fences nobody

- **Found by:** a model that tested sites, on real processes.
- **Symptom:** Four of five matchers were restored and elected by themselves. After `force-recovery` and `resume`, the fifth returned, won an election, and the four stopped with `committed entry N differs`.
- **Cause:** The path through a leader skipped the fence and kept the term, so the lost log had the higher last term.
- **Fix:** The command moves the leader to a term from the clock, records the loss, and fences. It refuses while the leader replicates to a matcher that the command cannot reach. See [recovery terms](../decisions/recovery-terms.md).
- **Test:** `RecoveryFencingTest.fencesAndRaisesTermBesideLeader`, and the seeds of `ForcedRecoverySimulationTest`.
- **Cost:** Two elections while no gateway runs. `ForceRecovery` has one more field, which 0.4.0 ignores: its leader is fenced correctly, but keeps its term.
