# Bounding the trades against icebergs

## Problem

An iceberg has up to 1,000 slices, so a few requests can cause 500,000 trades. The disk budget reserves one for each resting order, and the
leader's restriction comes too late for requests that are already in the log. The bound must therefore be the engine's own.

## Options

| option | result |
| --- | --- |
| Reserve storage for each slice, or limit a firm's resting slices | Not built. It refuses valid orders of the maker, although they may never trade. |
| Cancel the taker after some refills | Not built. A FOK order could end half filled, and a limit order could not rest. |
| A token bucket for each firm; without credit, a taker fills an iceberg as one order | Built first. It refuses nothing, but breaks the level's priority (bug 270). |
| Join the whole rounds over a level into one trade for each maker | It keeps every allocation, but bounds nothing if each of many takers makes one round. |
| The bucket; without credit, join the rounds; beyond an overdraft, refuse | Chosen. |

A taker of 500 against 500 icebergs with slices of 1 must trade with each of them. So exact priority and a bound together need a delay or a refusal, and the engine cannot delay one firm.

## How it works

Each trade that completes neither order costs the taker's firm one unit, of 10,000 at once and 10,000 a second. Without credit, the taker makes one more round of single slices. That round also removes the plain,
cancelled and own orders, and counts the slices of the others, so no order is visited without an effect. Each iceberg then gets all whole rounds in one trade, and single slices follow for the rest.

An accepted order always runs to its end, with at most three trades for each resting order beyond the credit. At an overdraft of 20,000, the firm's orders are refused
if they could pass a refill. That test visits at most 64 orders, so that the firm can still trade in other books.
