# Deciding a FOK order

## Problem

A FOK order counted the resting orders one by one, also in a replay. 20,000 that could not fill stopped a venue with
500,000 resting orders for 188 s. The answer must stay exact with self-trade prevention, with a market order's notional
limit and with bulk-cancelled orders that are still in the book, and ordinary orders must not pay for it.

## Options

| option | verdict |
| --- | --- |
| Sums in every level and trie node, always | On paper: about four more cache lines for each cancel and fill, a migration of old images, and no answer for firms or barriers. |
| A balanced tree with a node for each order | On paper: it answers everything, at about 17 misses for each update. A flood over all symbols would slow the whole venue. |
| Summaries that are invalidated and recomputed | On paper: one cancel between two FOK orders forces the scan of a deep level again. |
| Refusing the FOK orders of a session that wastes visits | It does not help a replay, and makes results depend on the index. |
| A cache of sums, only for books that need it (built) | No result depends on it, so it needs no cluster version and no snapshot. |

The cache has a trie of quantities by price for the book, and one for each firm that asks. Only the level of a firm's first
order is split by time priority. Each session's orders are listed, so a barrier removes exactly its own. The first 32
makers are still counted one by one, which decides ordinary FOK orders without any cache.

## Measurements

The matching engine alone, 500,000 orders, thread CPU time on a busy 32-vCPU machine, two runs each.

| book | before, each order, ms | built on demand, first order, ms | built while the book grows, first order, ms | later orders, µs |
| --- | --- | --- | --- | --- |
| 1 level | 7, 8 | 120, 107 | 1.7, 0.5 | 4.4, 3.8 |
| 200 levels | 15, 29 | 110, 62 | 0.2, 0.2 | 2.4, 2.2 |
| 500,000 levels | 39, 48 | 243, 254 | 0.2, 0.2 | 4.5, 3.4 |

Building only on demand was a wrong guess: one stall of 250 ms at peak load, with its backlog, can be 1% of a minute. So a
side that grows past 100,000 orders is indexed four orders for each new one. The load generator's busiest side has about
65,000. The size is estimated from one order in 64; counting all took 0.8% of `applyEntry`.

The index costs bulk removals their speed (cancelled-makers.md). It is dropped when self-trade prevention removes half of its orders at once. Dropping
it at an eighth was tried, and would let 62,000 orders buy a rebuild of 500,000.

## Cancelled levels

Dropping the index compared a removal with the live orders alone, but a rebuild also visits the cancelled ones. With a
million cancelled levels and 33 live orders, each mass cancel dropped it, and each FOK order then took 110 ms.

| option | verdict |
| --- | --- |
| The rebuild unlinks the cancelled levels | The book would depend on the cache, and a change of the tick size depends on the book. |
| Cancelled orders count in the cost of a rebuild (built) | Ends the loop, and the same loop with 1,300 ordinary updates in place of the mass cancel. Alone, it leaves one walk after the first mass cancel. |
| After a large barrier, count the survivors from the sessions' lists (built) | Nothing walks the book. A list ends at the first order behind which all are cancelled, for 4 more bytes an order. |
| A level that was costly to split by position stays split (built) | An own order among a level's cancelled ones forced that split again for each FOK order. |

`RequestCostTest` counts the visits. One cost remains: a barrier over k of n indexed orders visits the smaller of k and
n - k, once.

## Version 1

An old FOK order also unlinked the cancelled orders that it passed, and a later change of the tick size depends on that.
So a replay still walks the book while cancelled orders may lie within the limit, once for each barrier. A FOK order that
self-trade prevention or the notional limit stops walks it every time while such orders remain, as it did when it was first
applied. `Version1ReplayTest` holds a checksum that commit e4be452 computed.
