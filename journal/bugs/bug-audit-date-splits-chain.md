# `audit --date` splits the chain of a GTC order

**Found by:** A model that tested the operator's tools.

**Symptom:** The GTC order A was replaced by B. On the next date, a status request for A got 380=4, and the order traded.
`--cl-ord-id A` printed only the reject, and `--order-id` only the fill. Both exited with 0.

**Cause:** The reject stores no OrderID, and a report has only the last ClOrdID. Only the earlier date's file ties A to the order.

**Fix:** If a response of the date names a ClOrdID whose order the date does not give, the selector also reads the seven days before it.
That first version still split a chain from eight days earlier. The search now grows fourfold until the ClOrdID is found, the days include
the selected order's acknowledgement, or the archive ends. If earlier days are needed and absent, the command names that and exits with 1.
An OrderID in each reject would be cheaper, but would help only new data, and a gateway may not know the order.

**Test:** `AuditCommandTest`. The reproduction holds on real processes.

**Cost:** Such an audit reads each searched day about seven times, and fails if one of them is damaged. An audit of a ClOrdID that got 380=4
and that no order ever had searches the whole archive.
