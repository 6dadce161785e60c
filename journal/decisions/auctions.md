# Auctions

## Problem

A venue could not open, close or reopen through an auction. Four constraints shaped the design: plain limit orders must not pay, bulk
cancels are swept lazily, an outage leaves cancels overdue, and one thread applies all entries.

## Decisions

| question | options | choice |
| --- | --- | --- |
| What causes the trades | The operator's command; the log time, as for the opening hours; an entry of the leader | The leader's `UncrossAuctions`. The other two would trade orders whose cancel a gateway still holds. A command or a time only makes the end due, so both share one path. |
| Which instruments an entry covers | One named by the leader; those that the engine finds due, up to a work limit | The engine's choice. The leader cannot know an instrument's cost, 10,000 entries would take 10,000 commits, and a repeat after a leader change is harmless. |
| Where market orders rest | Two more lists for each instrument; level key 0 of the book | Key 0. Priority, barriers, sweeps and listings need no new code. The feed skips the price 0. |
| How the price is found | Totals by level, kept at every order; a walk at the uncross | The walk, over the crossing orders only. Totals would cost every order a write, and would include orders that a barrier has cancelled. |
| A huge uncross | One entry; finish it at once when a request touches the instrument; freeze the instrument between entries | The freeze, beyond 32,768 trades. The second option stalls everybody exactly for the busy instruments. Cancels stay allowed, since no control refuses one; a second price then clears what they leave crossed. The walk for the price is not split. |
| The pace of the uncross | One entry in flight; two; no limit | Two. With one the engine idles during each commit, and without a limit every other request queues behind the whole close. |
| Where an order at the opening or the close waits | In the book, with a flag that matching skips; outside the book until its auction | Outside (`AuctionOnlyOrders`). The matching loop needs no check. |
| The indicative price | Every replica computes it after each change; only learners do, on the leader's command | Learners. The command adds exactly one message for each auction in its range, so the other replicas count without computing. It needs no flag on the order path. |
| An auction trade in the order-by-order feed | OrderExecuted for both orders; for one | One. Every subscriber that adds up executions stays right. |
| The indicative price over FIX | Further SecurityStatus messages; an entry type that a subscriber requests | The entry type, 4. SecurityStatus then means a change of phase and nothing else. |

The price band does not apply in an auction, because a reopening after news or a volatility auction exists to move the price past it.
Every trade now stores its price, also without a band, since the fourth tie-break needs it.

## The speed of a close

The [figures](../../docs/performance.md#a-closing-auction) miss the target of 1 s for all prices. On a crowded machine, the engine's thread took 1.3 to 1.4 s of CPU
for a close of 500,000 trades, so that thread is the limit. A profile with the patch below had 42% of its samples in the search for the prices, 20% in storing and
sending the fills, and the rest in the trades themselves. No function had more than 15%.

| option | result |
| --- | --- |
| Prefetch along 16 runs of orders at once, in the search and in the trades ([patch](../experiments/auction-prefetch.patch)) | The thread took 1.30 and 1.44 s with it, and 1.41 s without. Four alternating runs on the crowded machine showed no gain either, so it was removed. Later, three alternating runs on an idle machine had the last price of a first close after 3.04, 1.74 and 1.39 s with it, and 1.60, 1.64 and 1.54 s without. With one instrument the price took 245, 212 and 257 ms with it, and 341, 302 and 188 ms without. |
| A first pass that finds every price and makes one trade of each instrument | Not built. Brokers would know the price while their orders can still be cancelled, and a book would then uncross at two prices. Refusing those cancels breaks the rule that no control refuses one. |
| The same pass and all trades in one entry | Not built. Every other request would wait for the whole close. |
| The smallest instruments first | Not built. The largest has 5% of the trades, so the last price would come 5% earlier. |
| Split the search of one huge book over entries | Not built. The book would have to be frozen for cancels too, or its totals kept at every order. |

## The cost to plain orders

`REQUEST_COUNT=5000000 bin/bench-engine holdfast-1` ran alternately on a 32-vCPU AMD EPYC virtual machine, with at most 0.4% of steal time.

| commit | million requests/s in run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| 2a20d516f, before the market's first engine change | 0.420 | 0.476 | 0.512 |
| 753ebce5c, with all of its features | 0.539 | 0.536 | 0.536 |

The median rose by 13%. That does not prove the limit of 3%: four commits between the two speed the engine up, and the first commit's runs differ by 20%. The 16 bytes that
a buyer's fill has since for its [cancel](trade-cancel.md#the-reference-price) are not in these runs.
