# A cold gateway refused orders without a fault

Found by a model that read the project's history.

**How it showed.** Without a warm-up, a start at peak flow had [354,424 rejects](../measurements/gateway-speed.md). A restarted gateway on one
busy core answered 100,000 orders of 200 sessions with 5,587 notices and 27 rejects. Of 300,000 it refused 66,300
and finished after 3.6 s; with the fix it accepted all in 2.9 s.

**Cause.** The first Logon ends the warm-up, and the gateway charged its own slowness to the cluster. A notice or reject needs a
commit too, so it came no sooner than the answer would have.

| mistake | fix |
| --- | --- |
| A request that had waited 1.1 s to be parsed was late at once. | With a leader, it must also have waited 0.4 s on `LeaderWaitClock`. That counts at most 50 ms of an iteration, and 5 ms of one that brought answers. |
| After an iteration of over 250 ms, the leader counted as silent. | The last iteration is no silence if it was long. |
| The gateway parsed faster than it took the answers. | A session is not read while the first rule defers its oldest response. |

In the simulation, 8,143 of 12,000 responses were notices or rejects with the limit of 50 ms alone, and 5,700 with the second
fix as well. The third was needed only for a burst of 60,000. Delaying Logons until the end of the warm-up would add 7 to 13 s to
every restart.

**Test.** `FairnessScenarioTest.acceptsABurstAtAColdGateway`, which models cold code as a cost per byte.

**Cost.** A burst that needs over 2 s of the gateway's CPU is still answered that late. If commits stall under a leader that is
still heard, a slow gateway responds up to eight iterations after it has parsed the request.
