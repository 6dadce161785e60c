# Why the engine is slower in a cluster

A leader took 2.8 µs for a request that took about 1 µs alone, and [three guesses](../decisions/eviction-cost.md#inside-a-cluster) were untested.
Figures are single runs at e5f9c358 on an otherwise idle 32-vCPU AMD EPYC (Zen 3) virtual machine, in CPU time of the match thread.

## The guesses

| guess | experiment | µs a request | verdict |
| --- | --- | --- | --- |
| | `bin/bench-engine holdfast-2`, which evicts, three runs | 1.26, 1.36, 1.58 | |
| Other threads evict the L3 cache | The same beside two processes that each write 64 MB in a loop | 1.36 | Not shown. The guest cannot see whether they shared its L3 cache. |
| Spinning threads share the physical cores | Beside 4 spinning processes | 1.39 | |
| | Beside 24, with 15% of steal time | 2.96 | Confirmed for a full machine. The guest cannot tell a sibling thread from the host's other tenants. |
| The warm-up fixes the compiler's profile | One saturated matcher that defers evictions, in two intervals of 3 million requests | 1.65, 1.87 | |
| | The same without the node's warm-up | 1.49, 1.78 | At most a tenth; both answered 599,000/s. |

So the factor has these parts. The first row is from an [earlier series](../decisions/eviction-cost.md).

| step | µs a request |
| --- | --- |
| The engine alone, without evictions | 1.0 to 1.3 |
| A leader without followers: copies of the entries, delivery, and snapshots | 1.7 |
| With controls and regulatory fields | 2.2 |
| As evictions begin | 2.9 |
| On a machine whose cores are all busy | Up to twice as much |

## Where the match thread's time goes

One saturated matcher with controls, before evictions, by async-profiler:

| part | share, % |
| --- | --- |
| Encoding, storing and delivering reports | 22 |
| Prefetching | 19 |
| Validation, controls, ClOrdIDs and order records | 24 |
| Books and fills, without their reports | 8 |
| Loading the request | 8 |
| Admission, and the loop over a batch | 9 |
| The rest of the event loop | 10 |

The largest single method is the prefetch loop, with 8%.

## Changes

The shares are those of the profile that showed each: the first and third rows from one matcher on a busy machine, and the others from an overloaded leader of 24 FIX gateways
and 10,000 sessions on separate machines. No gain was resolved end to end: on those machines, hosts differ by more than the changes together.

| change | its share before, % |
| --- | --- |
| A firm's daily limit is divided with two long divisions, not with `BigInteger` | 3.3 |
| A cancel that names only an OrderID looks no empty OrigClOrdID up, and its order is prefetched | 11 |
| Price bands and firm records are prefetched | 2 |
| The five small tables that each sequence record reads are prefetched | 3 |
| The lookup of an unknown OrigClOrdID no longer makes the match thread apply the index stage's queue | 6 |
| An eviction prefetches its ClOrdIDs' positions | 4 |

`matcher-rate` sends few sequence records and no cancel by OrderID, so it never showed four of these. That is one reason why a leader of FIX gateways takes 4 µs or more.

## Three matchers

At 4bd6b9ac, three saturated matchers with controls answered 152,000 requests/s for a minute, with 12 leader changes, while another matcher wrote an archive to their disk. Over FIX,
without that, three answered 366,000/s for 2 s. Neither was profiled. The snapshots of three matchers on one disk, each of which moves the leadership, are the suspect.

## What stands in the way

800,000 requests/s for a minute are 48 million, so evictions run, and the budget is 1.25 µs. The engine alone takes that much without controls, delivery or snapshots.
Its [cache misses](../decisions/eviction-cost.md#roofline) would allow 0.2 µs; the rest is about 7,600 instructions in 150 KB of code, with no part above a quarter.
The helper thread is idle for 80% of its time, but what remains reads or writes the state. Moving all of the reports' work to it would give 1.7 µs before evictions.
Reaching the target needs independent market segments with a log each, because [symbol shards](../decisions/symbol-shards.md) under one log gained nothing.
