# One cost model for each firm

## Problem

The [allowances and quotas](session-isolation.md) protected the venue from one session. A firm has ten, each with its own
rate and its own share of the [storage](storage-budgets.md), which was counted in reports and not in bytes. So ten sessions
took ten shares, and a long SenderSubID or a chain of ClOrdIDs was free. Every answer of a matcher was stored, so a
restricted session had to be slowed to 100 or 2 messages a second, with its cancels behind them.

## Decisions

The options were compared on paper, unless a row has figures.

| question | choice | rejected |
| --- | --- | --- |
| Where a firm's bucket lives | At each gateway. The leader sends one rate for all firms, and each busy firm's *spread*: its requests over those at its busiest gateway. A gateway grants the rate divided by the spread, so the sum stays within the rate. | At the leader, with pause messages: every gateway's window is full before one arrives. An equal split: a firm's one busy session would get a tenth. |
| Fairness inside a firm | A charge tells its session when the bucket will have paid for it, so a light session waits for one message of each other. | Reading while the bucket has credit: the first session in the queue takes all. |
| Cancels | The gateway looks at the next message of a session without credit, and reads a cancel that may have a live order. | Overtaking: a session's requests take effect in order. |
| Sweeps | Only the matcher knows their size, so the first one always runs. Its fills then lower the firm's rate, which delays the orders that the next one needs. | Paying for makers in advance: a loop at 90,000 reports/s would still stall all firms for 4% of the time. Stopping the firm: its cancels would wait behind an order. |
| Logons and resends | The gateway times each page, and charges it four times. | Charging after the Logon, which would delay the next one and its cancels. |
| A firm's bytes | A counter for ClOrdIDs and orders, which each close recounts, and a sample of eight report lengths. Only the leader's decision enters the log, as a field of each request, so neither is a replay rule. | An exact sum of report lengths on the order path. |
| A restricted firm's answers | 10,000 are stored. After that the gateway refuses orders, and the leader sends status answers without storing them. Refused cancels and replaces stay stored, at a limited rate. | Reading every message slowly. Unstored refusals of cancels and replaces: see below. |
| Freeing a firm's reports | A flag in the report index, then the existing compaction. The archive gets a placeholder for each, so that its blocks do not depend on which replica has compacted. | Closing the day early, which expires other firms' orders. |

## Refused cancels and replaces at the storage limit

Three promises conflict: every refused replace's ClOrdID leads to its order, storage is bounded, and no cancel waits. The first
design gave up the first: a gateway kept the last 4,096 to 8,192 such ClOrdIDs of a connection. That gave wrong answers. With three
matchers, 450 MiB of disk, eight sessions of two firms and 25,000 requests/s for 45 s, the checker found:

| violation | count | was the broker told something false? | now |
| --- | --- | --- | --- |
| ORDER_LOST | 77 | Yes: "unknown order" for a forgotten ClOrdID of an open order. A cancel that named it would have failed. | Every replace is stored. |
| FALSE_BUSINESS_REJECT | 6,912 | Not as far as known, but a cancel was given up: its unstored reject was lost, and it got 380=4. | Every cancel is stored. |
| REPORT_GAP_FILLED | 800 | No: a resend skipped unstored answers. | It remains, and the checker still reports it. |

REQUEST_LOST did not occur. In a run on separate machines it counted the audit's window of status requests, which was in flight
when all gateways went away at once.

The price is the other two promises. A session beyond the reserve is read at 100 refusals a second, and the cancels behind them
wait. The load generator ignores refusals, so the same run, with a burst of 10,000 replaces, had 311,000 requests waiting and was
ended after waits of 70 s. The refusals also take storage above 95%, until the operator frees some. That burst let ten flooding
sessions cause 417 rejects for other firms on a simulated 12 MiB budget. A burst of 1,000 caused 367, and the present 10 none.

Two lighter runs of the final design completed: one firm at 2,000 requests/s, with 14 and 18 MiB of memory. They had 64,332 and
26,740 BusinessMessageRejects, no wait above 113 ms, and no violation but REPORT_GAP_FILLED.

Not built: keeping every such ClOrdID of an open order at the gateway, and writing them to the log when the connection ends. It would
slow fewer sessions, but needs a new log entry, because the matchers ignore a held request whose inbound number is settled.

## What failed

| attempt | evidence | change |
| --- | --- | --- |
| No rate without a leader, as before | Ten sessions queued 2 MiB each in an election. A simulated run had 64 sweeps instead of at most 10. | The last rate holds for 1 s. |
| Slowing a sweep only by its overdraft | Its reports arrive about as fast as the bucket refills. | Fills are also counted for each order. |
| 1,024 unconfirmed cancels for each session | Random loops 1 and 29: bursts of futile cancels and mass cancels raised a simulated p99 from 3 to 12 and 8 ms. | 256, and a mass cancel only after all earlier answers. |
| A burst of 512 reports | A firm that starts has it at every gateway. With four, a simulated p99 went from 3.0 to 6.4 ms. | 256. |
| A reserve that follows the free space | With a majority's disks full it was empty at once, and seed 66 saw gap-filled rejects. | A fixed reserve. |
| Unstored refusals beyond a rate limit | A resend must repeat them while there is storage. | They stay stored, and slow. |
| 75% of the engine's measured capacity | The engine is no longer the slowest stage. Ten sessions got 360,000 orders/s, and the others' p99 went from 7 to 105 ms, in an invalid run. | A ceiling, which grows only while answers never pause for 2 ms. They then got 119,000/s, and the p99 stayed at 10 ms. |

The ceiling's floor of 240,000/s is assumed, from the venue's peak. The highest rate without a stall cannot replace it:
single intervals are clean at rates whose snapshots then stall everybody.

## Results

Single runs at the venue's size on one 32-core machine, several on one cluster, with a burst of 512. The floods took 6 to 15 s
instead of a minute, so one snapshot handover or one sweep decides a p99. No other firm got a reject or a Logout.

| flood | sessions | usual p99, ms | p99, ms | elections | within twice |
| --- | --- | --- | --- | --- | --- |
| Orders | 10 | 10.2 | 10.1 | 0 | Yes |
| TestRequests | 10 | 9.3 | 8.6 | 0 | Yes |
| Logons over a million orders, before the ceiling | 10 | 6.1 | 8.8 | 2 | Yes |
| Half of the flow | 1 | 12.7 | 11.8 | 1 | Yes |
| Status requests | 1 | 4.6 | 7.6 | 0 | Yes |
| Status requests | 10 | 4.0 | 15.7 | 0 | No |
| The same again | 10 | 25.7 | 131 | 4 | No |
| Replaces | 10 | 12.1 | 61.7 | 4 | No |
| The same, with intervals that end after 5,000 requests | 10 | 9.5 | 16.3 | 6 | Yes |
| Nine drop copies, before the ceiling | 10 | 12.1 | 16.2 | 1 | Yes |
| Nine drop copies | 1 | 3.8 | 28.7 | 8 | No |
| Orders and their cancels | 1 | 5.5 | 17.4 | 2 | No |
| The same | 10 | 4.9 | 15.3 | 0 | No |
| The same again | 10 | 6.3 | 18.7 | 5 | No |
| Sweeps of 20,000 | 1 | 7.0 | 23.6 | 6 | No |
| The same, invalid for the generator's lag | 10 | 12.0 | 221 | 8 | No |

- Cancels of live orders are not throttled, so their bursts exceed any share.
- The ten first sweeps come together, and stalled the venue for 296 ms. No further one followed in that run.
- A flood's start is its worst moment, because the spread is not known yet.

The storage limits ran with three matchers on an overloaded machine, so only their counts mean anything. Refused cancels
and replaces were then neither stored nor slowed:

| run | the flooding firm | the other firms |
| --- | --- | --- |
| Status requests of four sessions, 2,000 MiB of disk | 3.1 million answers, and 27,519 BusinessMessageRejects beside 17 elections | No reject |
| Replaces, 200 MiB of memory, 5,000 other requests/s | Refused after 2.7 million | No reject |
| The same with 20,000 other requests/s, which take about half of that memory, and the earlier reserve | Refused after 1.9 million | 801 rejects |
| Nine sessions at one order table | Refused after 3.1 million | No reject |
| The ordinary load reaches the limit, with a leader kill | | No violation, Logout or Reject |

## Size

| admission code: `gateway.admission`, both `budget` packages, the rate controller, the buckets and their helpers | lines |
| --- | --- |
| fbf729a | 1,128 |
| a292225e | 1,152 |
| This design | 1,390 |

It was meant to shrink. Six token buckets became one, but the spread, the division of bytes among firms and the unstored
answers are new, and about 50 lines moved here from `ActiveSession` and `OrderFlow`. The purge is not counted.
