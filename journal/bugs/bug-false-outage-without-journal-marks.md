# A failing gateway disk and a stopped gateway pass for an endless outage

**Found by:** A model that tested the fixes of the wait for held cancels. 0fc5799f does not have the bug.

**Symptom:** With healthy matchers, one gateway stopped and every write failing at the other, that gateway became `recovering` after an
idle second. No Logon was answered, and each order took 0.7 s.

**Cause:** `GatewayLossGate` takes a second without a gateway's entry for an outage, and then waits for the silent gateway's cancels. It relies on
the journal marks, which stop while the journal is bypassed or a write hangs. The wait admits only records, so no Logon could end it.

**Fix:** `RecordStream` repeats its last mark if no other follows within 500 ms of its commit. A repeated mark changes nothing at the matchers.

**Test:** `GatewayDiskScenarioTest`, for failing and for hanging writes. On real processes, orders take 3 to 5 ms and the Logon is answered.

**Cost:** Two log entries a second from such a gateway, where a healthy one has four.
