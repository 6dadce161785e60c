# Load generator and checker

## Problem

The brokers must offer 1,600,000 requests/s over 4,000 sessions, add little to a 0.7 ms median, keep evidence of 100
million requests, and also run in the simulator.

## Decisions

| decision | alternative (reasoned, not built) | why |
| --- | --- | --- |
| Fixed 80-byte events, in one chunked array per session | Raw FIX bytes; one log per thread | Raw bytes take about 400 bytes per request against 185. Per-session arrays let the checker run sessions in parallel and drop each model afterwards. Bodies are compared by a 32-bit hash. |
| The number in a ClOrdID is its request's event index | A map from ClOrdID to request | No table, no rehash, and the checker's model is an array. All sessions share ClOrdIDs, which also tests that the venue scopes them by session. |
| The history is the send queue and the resend store | An output buffer per session | A blocked socket cannot make an open loop drop or postpone a request, and one hot buffer serves the whole thread. |
| Check after the run | Check online | Nothing competes with the timed phase, and shards can be merged. |
| A status answer is compared with the model at its position in the report stream | Compare final states | It needs no quiescence, and shows lost reports and unreported executions in the middle of a run. |
| Drain with a status request for an unused ClOrdID | Wait for silence | Requests take effect in order, so its answer proves that all earlier reports have arrived. |
| Keep messages that arrive beyond a gap | Discard them and ask again | More messages arrive twice, so more bodies are compared. |

## Measurements

Against a throwaway acceptor that acknowledges each request at once (8 blocking threads), on loopback, with 4,000
sessions and 2 million resting orders. The 32-core machine was shared with builds (load average 15 to 27), so the tails
are mostly scheduling. Each row is a single run. The acceptor is no correct venue, so these rows measure only the
generator.

| version | threads | target/s | sent/s | lag p99 | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| first | 4 | 150,000 | 149,925 | 4.0 ms | 0.16 ms | 6.7 ms |
| first | 10 | 1,600,000 | 1,591,286 | 709 ms | 23 ms | 3,953 ms |
| first, huge pages, profiler on | 10 | 1,600,000 | 1,582,136 | 934 ms | 164 ms | 5,177 ms |
| up to 16 buffers per session and step, huge pages | 10 | 1,600,000 | 1,598,648 | 154 ms | 16 ms | 127 ms |
| the same | 14 | 1,600,000 | 1,599,242 | 31 ms | 8.7 ms | 367 ms |

- One 64 KiB write and read per session and iteration was a mistake. At saturation an iteration is long, and the
  busiest session (74,000 requests/s) queued for seconds inside the generator.
- No collection ran before the check in the two runs that logged them. The preload reached about 1,500,000 orders/s.
  Checking 19.8 million requests took about 2 s.
- At 1,600,000/s the generator holds the rate but not its schedule, and says so. A third of its Java samples are loads
  from the history and its index lists, most likely cache misses of cancels that pick uniformly among 2 million orders.
  Picking recent orders would be cheaper, but would flatter the engine too. A p99 under 10 ms at that rate has not been
  shown; it needs more threads on a quiet machine, or shards.
