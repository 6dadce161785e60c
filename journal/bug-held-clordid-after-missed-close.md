# Open: a held cancel's ClOrdID executes again on the same day

Found by a model that [made the checks strict](strict-checks.md).

**How it showed.** In the simulation only, first in seed 1000000143. A gateway is cut off, the day closes, and then the broker
sends a cancel and moves. The copy cancels the order. A new order with the cancel's ClOrdID is accepted.

**Cause.** The matchers date the copy before the close that its gateway has missed, so `RequestHandler.storeClOrdId` leaves
its ClOrdID reusable.

**Fix.** None was tried. The next step is to count the ClOrdID as today's if `Request.isReceivedToday` and no later request has it.

**Test.** `MissedCloseScenarioTest.refusesClOrdIdOfHeldCancelAfterCloseThatItsGatewayHasMissed`, expected to fail.
`ClOrdIdChains.mayBeReused` keeps the checker's earlier exception for such ClOrdIDs, and must lose it with the fix.
