# A drop copy's status request called an open order unknown

- **Finder:** a model that tested the clients.
- **Symptom:** an OrderStatusRequest with the 11 and 37 of a copy got 37=NONE, 39=8 and 103=5, although the order was open.
- **Cause:** the matchers look the order up among the requesting session's ClOrdIDs.
- **Attempt, undone:** the gateway answered a drop copy's 35=H with 380=3 (c8d82ce2). The simulated brokers send that request on drop copies too,
  and repeated it until they timed out, which failed five seeded tests. The fix left to try looks the OrderID up within the firm, in cluster version 4.
- **Test:** `DropCopyStatusScenarioTest.rejectsAnOrderStatusRequest` is expected to fail.
- **Also open, with an expected failure:** the answers to a drop copy's mass status do not reverse the request's routing fields.
  `ReportEncoder` writes 115 instead. A stored answer has the order's routing fields if the request had none, and those would
  make a hub deliver it to the order's sender. A fix needs the stored answer to tell the two apart; none was built.
