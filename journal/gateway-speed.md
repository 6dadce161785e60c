# The gateway's and the generator's cost per order

## Profile

One gateway with 333 sessions carried 25,000 requests/s on a busy 32-vCPU virtual machine. The figures are µs of CPU per
request, without idle spinning, from async-profiler.

| part | gateway | generator |
| --- | --- | --- |
| Writing to the FIX socket, which on loopback includes the receiver's TCP input | 10.0 | 10.6 |
| Reading it, of which 1.7 is an ACK | 4.1 | 3.7 |
| Parsing and handling a message | 3.9 | 3.5 |
| The table of open orders, mostly cache misses | 3.5 | |
| Drawing or encoding a message | 1.7 | 2.9 |
| Writing to the leader | 1.9 | |

## Roofline

With 4,000 sessions nearly every message has a system call of its own, so the kernel alone takes 28 µs per request in the two
processes. At 450,000/s that is 13 of 32 cores, and their own code takes 8 more, beside five matchers. Each of 12 gateways
would have 27 µs per request, which is all that the table above adds up to, before `epoll`, bursts and uneven sessions.
Removing the order table altogether would gain an eighth. So neither process was rewritten.

## The fair rate

`RATED_FLOW` was 220,000 reports/s. The leader now fits the duration of its iterations to their answer counts, and a session
may fill three quarters of that capacity. These trials ran in the simulation's floods, whose leader makes 320,000 reports/s:

| rule | result |
| --- | --- |
| 55% of the capacity in reports | The others' p99 rose fourfold in the flood of mass cancels, probably because their cheap reports raised the estimate. |
| 55% of the capacity in answers | A session with half of the peak flow waited 49 ms. |
| 75% of the capacity in answers | Chosen. All floods pass. They were not repeated on a real cluster. |

## The batch interval

A gateway gathered requests for a fixed 300 µs. With one gateway and one matcher on a busy machine, 100 µs lowered the p50 from
1.7 to 0.7 ms (medians of five seconds each), and raised the matcher's CPU use. On separate machines the opposite held: batches
of 0.8 ms, together with longer log entries, lowered the p50 from 18.3 to 15.6 ms. The interval is now an eighth of the commit
latency, up to 1 ms.

## At the venue's size

One run at 150,000/s changed its settings every second. The host stole about 9% of the time and the generator lagged, so the
run is not valid, and only its CPU figures show an order. Each latency is the lowest of four seconds.

| setting | p50, ms | p99, ms | gateways' cores | generator's cores |
| --- | --- | --- | --- | --- |
| Batches every 300 µs | 2.6 | 7.9 | 6.8 | 7.4 |
| **An eighth of the commit latency** | 2.5 | 7.3 | 6.3 | 7.0 |
| The same; idle gateways park for 70 µs and poll, instead of blocking | 2.9 | 12.2 | 7.1 | 7.9 |
| The same; the generator parks instead of spinning | 2.8 | 11.1 | 7.0 | 5.2 |
| Both park | 2.8 | 11.3 | 7.3 | 4.8 |

Parking was meant to spare each sender the wake-up. It gained no latency, and was not kept. A gateway spends 46 µs per request
at 150,000/s and 29 at 300,000/s, where the p99 was 80 ms. With 200 sessions, 400,000/s was not held: waits grew to 8 s, with
rejects and responses after more than 2 s.

## A cold start

Gateways warmed up only with two cores per node, and reported ready before that. One run each of `holdfast bench cold-start`,
both with a lagging generator:

| | ready after, s | rejects | p99 of the worst second, ms | p99 of the eighth second, ms |
| --- | --- | --- | --- | --- |
| No warm-up | 3.7 | 354,424 | 7,111 | 1,453 |
| Ready only after the warm-up | 16.1 | 0 | 347 | 15 |

The warm-up runs on simulated sockets, so the code of real ones is probably what remains cold. A gateway's peak resident
memory was 555 MB after a warm-up and an outage, and 471 MB with neither.
