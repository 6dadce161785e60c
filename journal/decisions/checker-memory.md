# The memory of the load generator's checker

## Problem

The brokers' record takes 185 bytes for a request, and the checker kept lists of all ExecIDs, fills and messages on the heap. A run whose record exceeded 70% of the memory was refused.

| option | outcome |
| --- | --- |
| Check while the load runs, and drop finished orders | Not built. Resends, status answers and duplicates may name any earlier event, so it would check less, and it would delay the generator. |
| Map the record from temporary files, keep the lists in the same storage, and check across sessions one hash partition at a time | Chosen. No rule changed, and small records take the same paths with three partitions. |

## Result

`holdfast check` of 4.3 million requests on 4,000 sessions, a record of 776 MB, finished with a heap of 48 MiB in 8 s, and ran out with 32 MiB.
`bench steady --controls` with a heap of 400 MiB ran and checked 3 million requests from a mapped record.

The heap is not constant. It holds the open orders, and for a moment all orders of the busiest session, firm or instrument, which is at most 11 bytes for each request of the run above.
A record beyond the page cache was not timed; the partitions then read it several times.
