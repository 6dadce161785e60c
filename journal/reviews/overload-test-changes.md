# Test changes for load shedding

A model made these changes, and another one reviewed them.

| test | before | after | allowed by | commit subject |
| --- | --- | --- | --- | --- |
| `FairnessScenarioTest.answersACancelInTimeAfterRepeatedSweeps` | Expected to fail | Must pass | It is stricter. | Shed the heaviest firms' excess under overload |
| `OutageRecoveryScenarioTest.endsRefusalsSoonAfterAnOutageWithBusyMatchers` | Expected to fail | Must pass | It is stricter. | The same |
| The schedules of the new seeds from 35,000,000,000 | | They omit the faulty minority, which forbids every 380=4, and the lagging followers, which need spare capacity to catch up. A tenth of their flow is cancels. | "The excess of new orders, replaces and status requests gets 380=4", and "unless that firm's cancels alone exceed its share of the capacity" | Both of these |
| `OverloadScenarioTest.keepsSheddingThroughALeaderFailure` and `replacesALeaderWhoseEngineHangsDuringAnOverload` | No pending notice in the whole run | The first is expected to fail on that, as a known issue. The second allows none from the leader's failure on. | No sentence allows those notices. The deadline that avoided them broke the 2 s in seed 35000000003. | Keep a shed firm's late responses in time, and run overload seeds in the tests |
| The two bursts at 10 Mbit/s of the earlier `OverloadScenarioTest` | The longer one was expected to fail with 380=4 | They were overwritten by mistake, and are now `StatusBurstScenarioTest`. The longer one allows 380=4, and still needs a response to every request. | "The excess of new orders, replaces and status requests gets 380=4" | Both of these |
| `BulkRequestTest.answersTheStatusOfEveryFinishedOrder` | 280,000 orders, then as many status requests, without waiting for responses. On a busy machine the orders got 380=4. | The same requests and assertions, in batches of 1,000 | "The excess of new orders, replaces and status requests gets 380=4" | Send the bulk status test's requests in batches |

Another model found the last row allowed, but its coverage reduced: the original bug was a Logout after an unpaced burst, which batches may not trigger.

| test | before | after | allowed by | commit subject |
| --- | --- | --- | --- | --- |
| `BulkRequestTest.answersTheStatusOfEveryFinishedOrder` | Status requests in batches | Unpaced again. Each gets 150=I or 380=4, and each refused one must get 150=I when it is repeated. | That review | Test what operators see of load shedding |
| The overload seeds | No lagging followers | Every eighth has them | It is stricter. | The same |
| `OverloadScenarioTest` | The onset's notices were an expected failure, or not counted | No notice in any run | It is stricter. | Reject only what saves the matchers work, and start sooner |
| `DeadlinesTest` | A shed firm's deadline of 1.35 s plus a resend's 600 ms is below 2 s | The deadline of 1.4 s plus the copies' 300 ms is. A resend now delays no response beyond 1.7 s of its request's arrival, which seed 35000000003 needs. | The 2 s are unchanged, and the seeds check them. | The same |

Model-made review of the last table: `BulkRequestTest` follows the earlier advice, and still needs an answer for every order. `DeadlinesTest` follows the new constants, and
leaves 300 ms instead of 50 below the 2 s; it does not check the shorter wait for a resend. The two stricter rows were not examined.
