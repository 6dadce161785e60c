# An overtaken mass cancel cancelled an order that was replaced later

**Found by** a model that tested with broker engines.

**Symptom.** A mass cancel was held at a cut-off gateway. The broker moved and replaced an order. When the partition ended,
that order was cancelled.

**Cause.** A barrier selects orders by OrderID, which a replace keeps.

**Fix.** An overtaken mass cancel visits the session's orders, and applies the test of an overtaken cancel to each. An
exception in the barrier would have broken the summaries by which matching skips cancelled orders.

**Tests.** `LateRequestScenarioTest.sparesAnOrderWhoseReplaceHasOvertakenAMassCancel`.

**Cost.** Later requests wait for that pass. From cluster version 4.
