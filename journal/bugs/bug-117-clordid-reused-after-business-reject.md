# A ClOrdID that was reused after 380=4 cancelled another order, or got a notice for one

**Found by** models that checked records of brokers' messages. This file closes the bugs of [a resend that took a ClOrdID](bug-resend-takes-reused-clordid.md),
[a duplicate without its OrderID](bug-resent-duplicate-lacks-order-id.md), [a replace that stayed unknown](bug-resent-replace-stays-unknown.md) and
[a notice after a missed close](bug-066-notice-of-another-order.md).

| cause | fix, from cluster version 5 |
| --- | --- |
| The ClOrdID of a replace with 380=4 stayed free, and its latest refusal decided its order. That needs an order among records and resends that arrive in any order. | The first committed use keeps the ClOrdID. The gateway no longer records a new order's refusal. The rules that dated a resend against a later refusal run only in a replay. |
| A refusal's late record was dropped if its resend had been answered, even if that had found no order. | The record still gives its order to its own resend's ClOrdID. The gateway's reload takes that over. |
| A cut-off gateway took every repeated ClOrdID for a duplicate, although it may have missed a close. | It withholds the notice where the two cases differ, until a reload. This replaces the redirects of pending reuses in the order table. |
| Found by the new seeds: an order that reused the ClOrdID during a move was rejected, and so had no OrderID to date it. It hid the order of an overtaken cancel, which got an OrderCancelReject. | A rejected order stores its position. |

[The decision](../decisions/clordid-aliases.md#revision-the-first-committed-use-keeps-a-clordid) has the options.

**Tests.** `ClOrdIdCase` is one table for the engine, the gateway and the audit. `ResentReuseScenarioTest` has no expected failure left, and
`OutageOutcomePropertyTest` also checks the notices after a missed close. The seeded brokers reuse ClOrdIDs after 380=4, and
`PlantedBugTest` shows that the checker finds the old rule.

**Cost.** A broker that retries a refused replace under its ClOrdID gets 102=6. A withheld notice is a late response, and a known issue.
[A proof](../decisions/indistinguishable-cases.md) covers it, and the three cases in which a notice can describe the other order.

**A misdated report.** A report from before the close that reached the gateway after the clocks had stepped back counted for the new day, so a notice described its order.
The leader's status now has the last ExecID before the close, which no clock affects (`describesNoOrderOfThePreviousDayWhoseReportArrivesAfterAClockStep`).
