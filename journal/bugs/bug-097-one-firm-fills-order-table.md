# One firm filled a gateway's order table

Found by a model that tested access, budgets and fairness.

**How it showed.** Three sessions of a firm rested orders in turn and then logged on together. They held 97.5% of the table,
and another firm's first order was refused.

**Cause.** A Logon loads orders up to a share that was counted for each connection.

**Fix.** The share is counted for the firm, which so holds at most three quarters of the table.

**Test.** `FairnessScenarioTest.leavesRoomInTheOrderTableWhenAFirmsSessionsLogOnAgain`.

**Cost.** In an outage, that firm gets no pending notices for the orders that did not fit.
