# Cancel-on-disconnect never fired after a restore from before a retirement

**Found by** a model that tested the operator's tools.

**Symptom.** The restored log had a session logged on at a gateway that `cluster.toml` retired. Its day order traded.

**Cause.** `GatewayLossDetector` skipped a gateway that either source had retired, but only the log's retirement ends its
sessions.

**Fix.** It skips only those that the log has retired.

**Tests.** `GatewayLossScenarioTest.firesForAGatewayThatOnlyTheConfigurationRetires`.

**Cost.** None.
