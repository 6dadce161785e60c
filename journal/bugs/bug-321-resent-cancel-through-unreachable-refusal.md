# Bug 321: A resent cancel gets "Unknown order" while its replace's refusal is unreachable

**Found by** a model that reviewed the documented limits. It is open, and the interface exempts it.

**Symptom.** A cut-off gateway refuses replace K with 380=4, and gives a cancel of K its notice. The broker moves, gap-fills K, and resends the cancel. That gets "Unknown order", and the order stays open.

**Cause.** Only the unreachable gateway knows where K leads.

**Fix.** None.

| way out | why not |
| --- | --- |
| The resent cancel waits for that gateway | A cancel of a ClOrdID that never existed is the same input. Requests take effect in order, so the whole session would wait for a gateway that may never return. |
| The late copy still cancels the order | The cancel would have two outcomes, and "a rejected cancel cancels nothing". |
| The resend gets no outcome until the copy arrives | If no copy exists, it never gets one, although a majority runs. |

**Test.** `ResentReuseScenarioTest.refusesAResentCancelOnceIfOnlyAnUnreachableGatewayHasTheRefusal` has the expected failure.
