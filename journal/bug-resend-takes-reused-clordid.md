# A resent cancel that names a refused replace can miss its order (open)

**Found by** a model that checked a record of brokers' messages. A model that followed that lead ran 300 random chains of replaces and cancels
through outages, gateway losses and resends in the simulation. The 200 that reused no ClOrdID all reached their orders. Two cases remain.

## Every record of the refusal is unreachable

**Symptom.** On real processes, an isolated gateway refused replace Y, gave a notice for a cancel of Y, and was killed. At the backup, the broker
gap-filled Y and resent the cancel. It got "Unknown order", and the order stayed open after the gateway's return.

**Why it stays.** The reachable nodes have the same input as if Y were a gap-filled new order. They must answer, because that gateway may never return.
The cancel has exactly one outcome, and a rejected cancel cancels nothing. So the later copy cannot apply.

## The ClOrdID was reused after 380=4

**Symptom.** In the simulation, replaces of two orders with the ClOrdID K got 380=4, and their gateway was lost. The broker resent both, and a
cancel of K. The second replace was a duplicate, and the cancel ended the first one's order.

**Cause.** The rejects were lost with the gateway, so each resend gets an answer, which uses its ClOrdID up.

**Attempt.** A resend left its ClOrdID free if the matchers had a later refusal of it. That passed the test below, but 11 of the 100 chains with
reuse still differed from "the latest use decides", against 14. Not all of those were traced. If the lost gateway had not answered the reuse, the
matchers cannot tell it from a duplicate, which must be refused. The gateway's cache would also still give K to the first resend. The change was undone.

**Test.** `ClOrdIdChainScenarioTest.appliesAResentCancelToTheLatestUseOfARefusedClOrdId` is expected to fail.
