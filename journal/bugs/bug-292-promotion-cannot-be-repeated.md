# Bug 292: a promotion that was interrupted at its gateways could not be repeated

**Found by:** a model that tested the operator's tools.

**Symptom:** The node script blocked at a gateway's start. The repeated command said "has been promoted", although no gateway or learner ran.

**Cause:** The command renamed its marker before it started them, so that a repeat could not raise the sequence numbers under logged-on brokers.

**Fix:** The marker stays until the gateways serve. Beside `last-reports.csv` it means that only the start of the nodes remains. That repeat still compares the learner with the copy, and copies no definitions.

**Test:** `StandbyTest.assertInterruptedPromotionStartsGateway`.
