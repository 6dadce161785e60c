# A leader without a gateway ignored its new schedule

**Found by** a model that tested the operator's tools.

**How it showed.** The matchers started with a new `[trading_day]` before its close, and the gateway after it. The day did not
close, and a day order traded. In a simulation, a day whose `close_time` had been postponed closed at the old time.

**Cause.** `DefineVenue` waited for the first gateway, like the commands that cause reports, and a schedule applies only from its entry.

**Fix.** `DefinitionImport` runs without a gateway. Only its Tick, which causes reports, still waits.

**Test.** `LeaderTasksTest.aLeaderWithoutAGatewayDoesNotSkipTheCloseOfItsNewSchedule` and
`aLeaderWithoutAGatewayDoesNotCloseByTheOldSchedule`.

**Cost.** None.
