# Bug 310: the checker linked a repeated reject to a request of a later numbering

**Found by:** seed 6000000039 on 091af17f, and seed 10000159 on b5bc8234. The traces show no fault of the product.

**Symptom:** A gap-filled reject that seemed never to be repeated, and a cancel that seemed to get a BusinessMessageReject.

**Cause:** After a reset, the broker had sent another request with the same MsgSeqNum and ClOrdID. `MessageRecorder` linked a reject with 97=Y to the latest of them, whatever its type.

**Fix:** The request must have the reject's RefMsgType(372). It is the latest such request, unless its reject has a higher number than the repeat, or the connection has repeated it already.
The first fix took the earliest one, which hid an illegal repeat of the later reject.

**Test:** `MessageRecorderTest`. `LogonSimulationTest` has the first seed. The second passes on its commit with the first fix. [The review](../reviews/changed-tests-of-0.5.0.md) has the verdict on its strictness.
