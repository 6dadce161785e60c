# Changed tests of the storage budgets

A model made these changes in the commit "Store every answer, and suspend a firm whose refusals would fill a budget". The interface allows them with:
"Near a storage budget, too, every answer can be resent. Only if a firm's refused requests would otherwise fill the disk are its open orders cancelled,
with reports, and its sessions logged out with the cause."

| test | before | after |
| --- | --- | --- |
| `StorageLimitScenarioTest.storesNoMoreOfAnOutageThanFits` | 200,000 responses in an outage, and no Logout | `FirmSuspensionScenarioTest.suspendsAFirmWhoseResponsesInAnOutageWouldFillTheDisk`: a Logout, all orders cancelled, every response resent |
| `hasRoomForTheCancelsOfARestrictedFirm`, with 30 Parties in an outage | A notice for each cancel, mostly unstored. Stored, they exceed the budget. | `appliesEveryCancelWithANoticeAndCancelsTheOtherOrdersIfTheNoticesWouldFillTheDisk`. The other three cases are unchanged. |
| `boundsTheStorageOfRefusalsAndCancelsLiveOrdersInTime`, `appliesValidCancelsAfterAnyNumberOfFutileOnes` | Refusals until none is stored | 10,000 refusals. `FirmSuspensionScenarioTest` checks the bound. |
| The set-up of the tests named `…BeyondTheAllowance`, now `…AfterAFlood` | Refusals until none is stored, which was from 85% | Refusals until 85% |
| `refusesNoRepeatOfAnExecutedRequest…` | Nothing stored; 380=0 in an outage | Pending notices and their outcomes |
| `executesAMassCancelOnce…`, `appliesValidCancels…` | A futile mass cancel gets 531=0, and an invalid one 35=j | The usual reports |
| `endsMassStatusAnswersOnceTheirFirmIsRestricted` | Three requests reach the restriction | Five do, because the reserve is smaller |
| `StorageBudgetTest` of the system tests | 380=0; 100,000 status answers after the restriction | 150=8, which is resent; 30,000 answers, and a new test up to the suspension |
| Three tests of `FloodTranscriptTest` and two of `SessionAdmissionTest` | The reserves and the unstored answers | Deleted with that code. `requestsAStoredAnswerForEveryRequestOfARestrictedSession` replaces them. |
| `RecordingChecker`, `InjectedVenueEvents` | No seed reached a budget | From a matcher's first logged suspension on, cancels without a request, lost connections and late responses are excused. A gap-filled answer is not. |
| The reproduction `outage_lifts_storage_restriction` | It waits for the responses to 400,000 requests, which take more than the budget of 200 MiB | A copy also accepts the Logout for the storage limit. Its check of the other firm is unchanged. |

The commit "Answer a drop copy's status request with the orders that it copies" changes two more, for "150=I with the order's current 39, 14 and 151":

| test | before | after |
| --- | --- | --- |
| `DropCopyStatusScenarioTest.rejectsAnOrderStatusRequest` | Expected to fail until the request gets 380=3 | The request gets the order's state |
| `MatchingFixture.onReport` | Only a mass status report may name another session than its recipient | A status answer may too |

The commit "Ignore a suspension after its session's next Logon" changes two of `StorageLimitScenarioTest`:

| test | before | after | allowed by |
| --- | --- | --- | --- |
| `cancelsNoOrderThroughARefusedClOrdIdThatARestrictedFirmHasReused` | A new order takes the ClOrdID of a replace with 380=4 | It is a duplicate, and the ClOrdID keeps its order | "With the same exception, it is used up." |
| `refusesNoRepeatOfAnExecutedRequestAfterAFlood` | Three pending notices | The replace's notice is an expected failure | Nothing: it is a regression, listed as a known issue |

It also lowers the memory budget of `FirmFloodScenarioTest` from 12 to 8 MiB. Without the fixed overhead, the flood no longer reached 12.

## Let a gateway suspend only its own sessions

| test | before | after |
| --- | --- | --- |
| `suspendsAFirmWhoseResponsesInAnOutageWouldFillTheDisk` | The firm's idle session at another gateway is logged out and loses its orders after the outage. | That session is at the flooded gateway. One elsewhere keeps its orders, which "Only if a firm's refused requests would otherwise fill the disk" allows. `cancelsTheOrdersOfASuspendedFirmsSessionThatIsNotLoggedOn` checks the leader's cancel. |
| `RecordingChecker`, `InjectedVenueEvents` | One suspension excused every firm for the rest of the run. | Stricter: only that firm, from a matcher's log line until 6 s after its end. |

## Suspend no firm for the cancels of its open orders

The case of `hasRoomForTheCancelsOfARestrictedFirm` with 30 Parties in an outage is back unchanged. In `appliesEveryCancelWithANotice…`, every second cancel
now names an unknown order, because valid ones cause no suspension any more.
