# Bug 280: a flood kept an outage's backlog ahead of the light firms

**Found by:** A model that tested overloads with outages on real processes.

**Symptom:** 12 s after an outage of 4 s, one cancel or disconnect of a flooding firm got every order of a light firm refused for 20 to 27 s. A light session's
cancel-on-disconnect came 15 to 20 s late, and its order traded meanwhile.

**Cause:** The [credit](../decisions/backlog-credit.md) lets a flood refill seven eighths of an outage's backlog. The flood's records were deferred only while it sent no cancel of a live order and stayed
connected, and could not be deferred again. A light session's reject, notice or closing record then followed the whole backlog, and made its next request late too.

**Fix:** Ending a deferral protects the flooding session's cancels only while the leader holds back all orders. Afterwards the other gateways trade anyway. So in a standing backlog no deferral ends, and a firm with over a
second's commits of records is deferred from the outage's end on, whatever it has sent. A deferred session's Logon waits for its own records.

**Rejected:** Draining faster alone. The outage's own 120 MB take that engine most of a minute even without further input.

**Test:** `BacklogScenarioTest.servesALightFirmBesideABacklogThatAFloodKeepsStanding`, `servesALightFirmAfterACancelBehindAStandingBacklog`,
`commitsALightFirmsDisconnectAheadOfAStandingBacklog` and `logsAFloodingSessionOnAgainOnlyAfterItsRecords`.

**Cost:** Orders of the same gateway can trade with an order whose cancel waits behind its own firm's flood, as those of other gateways could.
