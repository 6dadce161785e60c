# A mass status from before a reset answered later requests

Found by a model that tested with broker engines.

**How it showed.** Mass status requests crossed a drain, and the broker logged on with 141=Y. The rate limit then refused cancels of
live orders. In the simulation, a cancel also lost its pending notice.

**Cause.** Their first reports came after the Logon, with the old inbound numbers. The gateway took every lower number for answered.

**Fix.** The number of such a report counts only if the connection has a mass query with that number in its queue.

**Test.** `MassStatusTimeoutScenarioTest.takesNoAnswerFromBeforeAResetForThatOfALaterRequest`.

**Cost.** None.
