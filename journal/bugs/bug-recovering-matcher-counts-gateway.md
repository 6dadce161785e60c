# An old disk that heard a gateway during its recovery reissued ExecIDs

**Found by** a model that tested the operator's tools.

**How it showed.** A matcher started on an old image while a gateway still ran. The gateway was stopped, and the matcher became
leader. Before `force-recovery`, cancel-on-disconnect issued five ExecIDs that the broker had for other orders.

**Cause.** A leader causes reports once it has heard a gateway, and messages to a recovering matcher counted too.

**Fix.** Only a message that arrives while the matcher is not recovering counts.

**Test.** `DataLossScenarioTest.reportsNoCancelIfTheLeaderHeardAGatewayOnlyWhileItWasRecovering`.

**Cost.** A matcher that leads straight after its first recovery starts its background steps with the next message of a gateway.
