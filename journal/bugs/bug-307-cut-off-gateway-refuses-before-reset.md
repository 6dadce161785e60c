# Bug 307: an order at a cut-off gateway gets no outcome after a reset

**Found by:** a model that tested the fix of bug 139. **Open.**

**Symptom:** The broker sends an order to a gateway that is cut off, closes, and logs on at its backup with 141=Y. After the partition, only its cancels get outcomes. Nothing executes.

**Cause:** `LateResponder` refuses the order with 380=4 on the old connection before the gateway can learn of the reset. That record is then fenced, and the queue is empty.

**Left to try:** Hold the refusals of a connection whose rejects are unconfirmed as expired held requests.

**Test:** The expected failure `FencedRequestScenarioTest.answersOnTheNewConnectionAnOrderThatACutOffGatewayRefuses`.
