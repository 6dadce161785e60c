# Late responses

## Problem

`chaos --seed 5` on 8 cores had first responses after up to 2.35 s, while cold nodes took 8,192 orders at once. At
150,000 requests/s on an overloaded machine, the busiest sessions waited 2.4 to 4.5 s. The gateway answers after 1.3 s, so
neither should happen.

## Where the time went

Temporary probes logged each long event loop iteration with its CPU time, each late response, pause and journal write, and
the SendingTime of each slow response. On 4 busy cores the failure returned, at 2.58 s.

| suspect | evidence | verdict |
| --- | --- | --- |
| The socket's buffer | Orders written at 0 s had an age of 1.38 s at 2.39 s. A gateway read 1, 4, 16 and then 32 KiB per socket and iteration, and cold iterations took 100 to 500 ms at 10 to 20% of a core. | 1.0 s, before the deadline began |
| A missing notice | Held messages filled the output queue, which paused the session's reports. The gateway took that for a broker that does not read, and gave committed requests no notice. | The whole excess in the overload run, on the busiest sessions only |
| The commit timeout | A notice waited for its commit before it was journaled, although it exists only because commits are late. | Up to 0.4 s by the code; less here, as the journal was already in use |
| The generator | It read the clock once, then encoded all sessions' orders for 170 to 450 ms. It also reads responses late, by its own iteration. | 0.2 to 0.5 s at each end |
| The journal's fsync | 2 to 63 ms | No |
| The 2 MiB limit per session | The longest queue was 1.1 MB. | No |

## Changes

- The gateway reads up to 256 KiB ahead of parsing, and dates each request by its read. It parses in turns of 4 KiB, round-robin.
  Time under back pressure does not count, or a broker that reads slowly would get rejects from a healthy cluster.
- A pause behind the gateway's own held messages does not excuse a missing notice.
- A late response is journaled at once.
- The generator reads the clock for each batch. The checker is unchanged.

Reasoned and not built: dating a request by the time its socket was last empty rejects everything on a socket that is
always slightly behind. Dating it by SendingTime makes rejects depend on the broker's clock.

## Results

The changes were measured only together. Old and new ran seed 5 at the same time on the same six cores of a machine with a
load average of 50, which is far worse than the original failure.

| pair | old: late responses, slowest | new |
| --- | --- | --- |
| 1 | 7,586, 4.5 s | 2,295, 2.8 s |
| 2 | 380, 2.4 s | none |
| 3 | 7,007, 3.6 s | 317, 2.1 s |

In both new failures the generator's own iterations took 1.0 to 2.3 s, and the sampled late responses had been encoded
within 1 s. Two such pairs on eight cores all passed. With only the gateway's changes, two of three runs on four busy cores
still failed, at 2.2 and 2.3 s, while three old runs between them passed; the machine's load differed from run to run. In
those, a notice needed three gateway iterations of 200 to 300 ms. A gateway with a tenth of a core remains late.

In an overload at 150,000 requests/s the old build had 2,813 late responses among 100,756 notices, and the new one none
among 179,550 (one run each).

The responses of up to 6 s on separate machines, after sessions had moved, fit the missing notice: commits were late and
the gateways' queues were short, as they are when committed requests leave them unanswered. That run was not repeated.

A session that sends more than about 10,000 requests/s into a stalled cluster still reaches its 2 MiB, and then waits in
its socket. Rejecting instead would also reject a bulk sender that a healthy cluster merely slows down.

## A gateway's first outage under load

On separate machines, gateways that had taken over a neighbour's sessions sent thousands of responses after 2 to 3 s when
the majority was lost. A second outage added only 0.1 s.

| guess | result |
| --- | --- |
| The journal writes one chunk of 128 KiB per iteration, which caps it at about 400 notices per iteration. | True, and now one write takes the whole backlog. It was not enough: 10,278 responses were still late. |
| The responses are encoded on time, as their SendingTime says. | Wrong: SendingTime is read once per iteration, and iterations took 0.35 to 0.7 s. |
| Responses are due at twice the request rate, which saturates cold code. | Both that rate and the length of a step are now bounded, as below. 5,998 responses were still late. |
| The event loop stalls in an allocation. | Right. The outage's queues need ZGC medium pages, and committing one of 32 MiB took 133 to 286 ms on those machines. That is why only the first outage was late. With an initial heap of 288 MiB and pages of 16 MiB the heap did not grow, and the worst response took 1.41 s. The deadline moved from 1.3 to 1.1 s, because a run with other heap sizes still reached 2.08 s. |

The wait limit fell from 1.3 s to 0 within 1.3 s, so responses were due at twice the request rate, and a response leaves
two iterations after it is encoded. The limit now falls eight times more slowly, and a step of the sessions ends after 5 ms.

## A cold gateway

On separate machines, gateways that were restarted during an outage responded after up to 1.69 s, which left little margin.
A flight recording showed no stall, but single compilations of 250 to 535 ms: the loop ran its first-tier code for 3 to 4 s,
under two to three times its usual load.

A gateway now runs simulated brokers against a simulated cluster until its first session logs on. That takes one thread
5 to 7 s. Two gateways were restarted 10 s before the end of an outage, with 666 sessions and 25,000 requests/s on ten cores
of a busy machine; one run each:

| | worst wait of each half second after the outage, ms |
| --- | --- |
| Without | 623, 626, 622, 619, 507, 200, 183, 445 |
| With | 21, 23, 41, 31, 30, 30, 13, 14 |

It added 130 MB of resident memory, half of which was the compiler's freed memory, so the JVM now trims that. It is off
without two cores per node, where twelve warm-ups would starve a leader. It does not help a gateway whose brokers are
already waiting, because delaying their Logons would cost more than cold code does.
