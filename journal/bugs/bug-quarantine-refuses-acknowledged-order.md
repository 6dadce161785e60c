# A quarantine refuses an order that an earlier build had acknowledged

**How it showed.** A venue traded, stopped, and started on a build that threw while it replayed an old order. `holdfast quarantine` exited with 0. It was never released.

**Cause.** "Every matcher has failed before it sent anything" was true only of the present processes, and the restarted gateways knew no ExecID.

**Fix.** See [the decision](../decisions/quarantine.md#what-brokers-have-received). The same test found that `apply-config` ended the halt, which the command now writes to `instruments.csv`.

**Test.** `QuarantineTest.failsIfAnEarlierBuildHasAppliedTheRequest`, and the `apply-config` in its test of a retried cancel.
