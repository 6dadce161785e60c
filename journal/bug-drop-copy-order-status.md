# A drop copy's status request called an open order unknown

- **Finder:** a model that tested the clients.
- **Symptom:** an OrderStatusRequest with the 11 and 37 of a copy got 37=NONE, 39=8 and 103=5, although the order was open.
- **Cause:** the matchers look the order up among the requesting session's ClOrdIDs.
- **Fix:** the gateway answers a drop copy's 35=H with a BusinessMessageReject, 380=3. No log entry changes its result.
- **Test:** `DropCopyStatusScenarioTest`.
- **Cost:** a session that became a drop copy can no longer request the status of a single earlier order of its own.
- **Still open, with an expected failure:** the answers to a drop copy's mass status do not reverse the request's routing fields.
  `ReportEncoder` writes 115 instead. A stored answer has the order's routing fields if the request had none, and those would
  make a hub deliver it to the order's sender. A fix needs the stored answer to tell the two apart; none was built.
