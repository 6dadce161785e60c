# Changed tests of ClOrdIDs, held cancels and pending notices

A model made these changes and wrote this list.

| test | before | after | allowed by | commit |
| --- | --- | --- | --- | --- |
| `OutageImageScenarioTest.appliesALateCopyWhoseNoticeTheImageLacks` | Passed. | An expected failure with the same assertion. | Issue 33 restores the test of bug 118, which gives the matchers the same input and requires the opposite. Block images of a gateway's disk stay a documented limit. | Drop late copies after the replay of an intact journal |
| `ResentReuseScenarioTest`: `followsThe…Use…` (two), `keepsTheOrderOfAReplaceThatNamedTheFirstUse`, `cancelsNoOrderIfTheResentFirstUseNamedNoOrder`. `ClOrdIdChainScenarioTest`: the four tests that reuse a refused ClOrdID. The first three of `ReusedClOrdIdNoticeScenarioTest`. The model of `OutageOutcomePropertyTest`. | The latest use of a ClOrdID with 380=4 has it. | The first use has it, and a later one is a duplicate. The tests are renamed. | INTERFACE.md: "With the same exception, it is used up." | Use up the ClOrdID of a replace that gets 380=4 |
| Scripts `cancel_of_refused_order_cancels_other_order` and `held_cancel_cancels_other_order` | After replace K of A got 380=4, a new order K takes the ClOrdID, so a cancel of K spares A. | The new order is a duplicate, and both the notice and the outcome of the cancel have A. | The same sentence, and the one before it. | The same |
| `ClOrdIdReuseScenarioTest`: `keepsAFinishedOrdersClOrdIdDespiteAPendingDuplicate`, `cancelsTheOrderThatTookTheClOrdIdAfterAnUnseenClose`, `cancelsNoOtherOrderThroughADuplicateThatIsAppliedAfterAClose`; `describesTheOrderOfItsOutcomeAfterAMissedClose`; `OutageOutcomePropertyTest` | A cancel of a repeated ClOrdID gets a notice for the first order. | It gets no notice. The outcomes are unchanged. `respondsToTheCancelOfADuplicateThatAMissedCloseWouldHaveAllowed` requires the notice as an expected failure. | Issue 33, bug 117: "gets a notice for" another order. | The same |
| `keepsTheClOrdIdOfAnOrderThatFinishedAfterLogTimeSteppedBack`, `answersTheCancelsOfAClosedConnectionAsTheirNoticesSaid`, `keepsTheClOrdIdsOfAFinishedOrderWhenAnOutageReusesThem`, `keepsTheDaysClOrdIdsWhenTheScheduleChanges` | The duplicate names a good-till-cancel order. | It names a day order or a finished one, so that the notice is still sent and checked. | As in the previous row | The same |
| The checker's `RESPONSE_TIMEOUT` | No exception for a repeated ClOrdID. | `ClOrdIdChains.mayNameAmbiguousClOrdId` excuses a missing notice, on that connection and until a healthy second has passed. | As in the previous row | The same |
| `OrderChecker.isTrueNotice` | A notice may describe a pending order with a reused ClOrdID only after a close. | Also if the gateway may lack the record of that ClOrdID's refusal. Only the new reuses after 380=4 reach this (seed 3007101167). | INTERFACE.md: "unless the only record of that refusal is on a node that is down or cut off" | Let the checker accept a reuse whose refusal is unreachable |
| `OrderChecker.checkUnknownOrder` | A cancel with a notice must find that notice's order. | Unless it is resent while its copies are unreachable, and names a reused ClOrdID whose first use got 380=4 and was resent too (seed 27200143). | The same | The same |
