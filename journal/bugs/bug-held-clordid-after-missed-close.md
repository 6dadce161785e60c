# The ClOrdID of a held cancel executed again on the same day

**Found by** a model that tightened the checkers, in simulation.

**Symptom.** A cut-off gateway missed a close and then held a cancel. After a move, a new order with that ClOrdID was
accepted.

**Cause.** An overtaken request counted for the earlier day whenever the day had closed after its connection's last committed
message.

**Fix.** Its ClOrdID is today's if the gateway received it after the close.

**Tests.** `LateRequestScenarioTest.usesUpTheClOrdIdOfACancelThatIsHeldAfterAMissedClose`.

**Cost.** From cluster version 4.
