# Bug 173: an idle venue refused a firm's replaces indefinitely

**Found by:** A model that tested overloads.

**Symptom:** 25 s after an outage of 2 s, all of a firm's 15,000 replaces a second got 380=4, with 97% of headroom.

**Cause:** The firm's sessions were deferred until the stream was empty. Deferred records had a window of 64 KiB, which each round trip's refusals exceeded.

**Fix:** Deferred records also take what the requests leave of the leader's grant, within the admission window and the last 300 ms of commits. A session is deferred only while an outage's
records wait, and the [credit](../decisions/backlog-credit.md) ends a backlog that does not shrink.

**What failed:** The whole spare grant. It queued in a link of 2 Mbit/s ahead of the other sessions, which `DeferredRecordsScenarioTest` showed.

**Test:** `BacklogScenarioTest.acceptsAFirmsReplacesAgainAfterAnOutage`.

**Cost:** During such a recovery, another session's request may wait for one commit to get room in the window.
