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
