# Bug 313: one firm's flood of replaces got the light firms of other gateways refused

**Found by:** a model that tested the fix of [bug 312](bug-312-gateway-stops-reading-in-overload.md). Release 0.4.0 has it too.

**Symptom:** With an interpreted engine and a flood at one of four gateways, firms of 100 orders/s at the others got 380=4 for 75% of them. It was 50 to 82% in 0.4.0, and up to 36% before that fix.

**Cause:** A flood consists of records, so its gateway looked as if its firms got nothing, and its window grew the fastest. The others fell to their minimum. The leader also left refused replaces out of the capacity
that it divides into equal shares, so it named the light firms heavy.

**Fix:** A gateway's window stops growing while one firm keeps exhausting its credit, unless a light firm or a record is overdue. That left 17%. With refused replaces counted, none was refused. Each figure is one run on a busy host.

**Test:** `AdmissionWindowTest.leavesTheOtherGatewayItsShareDuringAFlood`. The count of refused replaces has no test.

**Cost:** Other heavy firms at a flooded gateway lose share to those at other gateways.
