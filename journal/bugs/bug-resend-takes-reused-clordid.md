# A resent request took a reused ClOrdID, and a cancel ended the wrong order

**Found by** a model that checked a record of brokers' messages, and one that followed that lead with random chains of replaces and cancels.

**Symptom.** Replaces of two orders with the ClOrdID K got 380=4, and their gateway was lost. The broker resent both, and a
cancel of K. The second replace was a duplicate, and the cancel ended the first one's order.

**Cause.** The rejects were lost with the gateway, so each resend gets an answer, which uses its ClOrdID up.

**First attempt.** A resend left its ClOrdID free if the matchers had a later refusal of it. It was undone for two reasons. The gateway's cache still gave K
to the first resend. And without a record of the refusal, the matchers cannot tell the reuse from a duplicate.

**Fix.** If the matchers have a later refusal of K, for another order or for none, the resend is answered as a duplicate, which changes neither their state nor
the cache. A resend in between keeps the order of its own refusal.

**Still open.** Without such a refusal, the first resend takes K and keeps it, also once the record of the reuse arrives. A second rule, which left K with
neither order, [was undone](bug-duplicate-detaches-clordid.md). `followsTheLatestUseOnceItsRefusalIsReachableAgain` is expected to fail.

**Tests.** `ResentReuseScenarioTest` and `ClOrdIdChainScenarioTest.appliesAResentCancelToTheLatestUseOfARefusedClOrdId`.

**Cost.** None.

## If every record of the refusal is unreachable

INTERFACE.md promises that a refused ClOrdID leads to its order "unless the only record of that refusal is on a node that is down or cut off".

An isolated gateway refuses replace Y, gives a notice for a cancel of Y, and is killed. At the backup, the broker gap-fills Y and resends the cancel, which gets
"Unknown order". The reachable nodes have the same input as if Y were a gap-filled new order, and must answer, because that gateway may never return. The cancel has exactly
one outcome, so the later copy cannot apply. `ResentReuseScenarioTest.refusesAResentCancelOnceIfOnlyAnUnreachableGatewayHasTheRefusal` pins this.

Likewise, if the broker resends the first use of K and gap-fills its reuse, no reachable node has any trace of the reuse, so K leads to the first order.

**Later.** [Bug 117](bug-117-clordid-reused-after-business-reject.md) replaces these rules for a reused ClOrdID.
