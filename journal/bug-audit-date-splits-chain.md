# `audit --date` splits the chain of a GTC order

**Found by:** A model that tested the operator's tools.

**Symptom:** The GTC order A was replaced by B. On the next date, a status request for A got 380=4, and the order traded.
`--cl-ord-id A` printed only the reject, and `--order-id` only the fill. Both exited with 0.

**Cause:** The reject stores no OrderID, and a report has only the last ClOrdID. Only the earlier date's file ties A to the order.

**Fix:** If a response of the date names a ClOrdID whose order the date does not give, the selector also reads the seven days before it.

**Limit:** An older or moved file is not read. A broker's wrong ClOrdID looks the same, and would make each such audit read the whole archive.
An OrderID from the gateway in each reject would end the limit for new data. That needs a new field, and was not tried.

**Test:** `AuditCommandTest`, with an expected failure for the limit. The reproduction holds on real processes.

**Cost:** Such an audit reads up to seven more days five times each, and fails if one of them is damaged.
