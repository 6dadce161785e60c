# Bounding the trades against icebergs

## Problem

An iceberg has up to 1,000 slices, so a few requests can cause 500,000 trades. The disk budget reserves one for each resting order, and the
leader's restriction comes too late for requests that are already in the log. The bound must therefore be the engine's own.

## Options

Only the last one was built and run.

| option | result |
| --- | --- |
| Reserve storage for each slice, or limit a firm's resting slices | Refuses valid orders of the maker, although they may never trade. |
| Cancel the taker after some refills | A FOK order could end half filled, and a limit order could not rest. |
| Join the whole rounds over a level into one trade for each maker | Keeps every allocation, but bounds nothing if each of many takers makes less than one round. |
| A token bucket for each firm; without credit, a taker fills an iceberg as one order | Chosen. |

Every order is accepted, and trades the same quantity at the same prices. Without credit, each trade completes its maker or its taker, which is what the reserve assumes.
The price is the priority within one level, and only while a firm is beyond 10,000 refills at once or a second. That is ten complete icebergs of the finest kind.
