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

With the [shared warm-up](../decisions/warm-up.md) and the [core sets](../decisions/thread-placement.md), one valid run was ready after 10.4 s and had no
reject. Its first second had a p99 of 36 ms, and the next seven 3.5 to 4.9. All long waits were in the first 300 ms. The threads
get their cores only after a sample of 250 ms, which is the likely cause and was not tested.

## System calls or wake-ups

A throwaway C program sent 200-byte requests and answers over 333 loopback connections, between two threads and with no other
work. Each cell is the server's CPU time per request in µs, from one run of 1.5 s on a busy machine. The client's was similar.

| variant | 12,500/s | 37,500/s |
| --- | --- | --- |
| Blocking level-triggered `epoll`, `read` and `write`, BBR | 38 | 17.5 |
| The same with Reno | 30 | 18.9 |
| Blocking `io_uring`, with multishot receive and batched sends | 36 | 17.9 |
| One poll every 200 µs: the first row's calls | 23 | 13.6 |
| The same with Reno | 23 | 12.8 |
| Also `recv` and `send` | 23 | 12.7 |
| Also edge-triggered | 20 | 13.1 |
| `io_uring` every 200 µs | 23 | 12.8 |
| `epoll` every 500 µs | 16 | 10.3 |

The cost is about 10 µs per request and 25 to 40 µs per sleep. The choice of calls is within the noise, so java.nio stays. A request
caused 1.9 data segments and 0.3 to 0.5 bare ACKs, most of them the broker's. The gateway already reads a ready socket once,
and again only if that filled its buffer.

## What each change gained

| change | its own gain | kept |
| --- | --- | --- |
| A gateway that may not spin polls every 200 µs (`PollPacer`) | In `busy-host`, switched each second within one run: a p50 of 4 to 9 ms instead of 25 to 28. On an idle host it saved about a twentieth of the gateways' CPU time. | Yes |
| Five generator threads at 150,000/s instead of eight | 2.5 cores | Yes |
| Eight generator threads that sleep for 200 µs | 4.4 cores instead of 7.5, but they waited for a core for a tenth of the time | No |
| At most six generator threads | With ten, spinning, the p99 was 27 ms at 150,000/s. With ten, sleeping, the highest rate was 198,000/s. | Yes |
| The generator's record on huge pages | Not measured by itself | Yes |
| Prefetching twelve requests' entries of the order table | Tracking a report fell by 28%, and the prefetch cost three quarters of that. | No |
| G1, whose heap gets huge pages and has no load barrier | 22% of a gateway's time outside the kernel, or 11% of all. It would stop the loop to copy a growing order table. | No |
| The parallel collector, with untaken branches left out of the compiled code | 24% of that time | No |
| No bounds checks | 2 to 3% of that time | No |

The last four rows ran in some gateways of a cluster, beside unchanged ones, and compare their samples with the kernel's.

## The highest rate

`holdfast bench max-rate` used to start a cluster for each trial. It now raises the rate within one load, and takes 50 s. A trial
ends once 150 ms of requests are unanswered. Without that limit, 572,000/s starved gateways and generator alike, and 9,394 first
responses were recorded after more than 2 s.

These runs of b50af05 had 4,000 sessions, and alternated with `steady --rate 234375` of fbf729a. Cells are the p99 in ms.

| requests/s | first pair, with over a core of steal time | second | third |
| --- | --- | --- | --- |
| 234,375, fbf729a | 52 | 24 | 11 |
| 150,000 | 18 | 4.9 | 3.1 |
| 234,375 | 31 | 4.9 | 4.5 |
| 292,969 | 54 | 5.6 | 6.3 |
| 366,211 | 37 | 9.3 | 12 |
| 457,764 | Overloaded | 131 | 203 |

The results were none, 366,000 and 310,000/s. Repeated for 8 s, the second overloaded the cluster and the third had a p99 of 9.5 ms.

### Why 450,000/s is missed

This profile is of 300,000 to 460,000/s, before the gateways spun. They used 8.5 cores, or about 22 µs per request.

| part of a gateway | share, % |
| --- | --- |
| `write`, two thirds of it the receiver's TCP input on loopback | 32 |
| `read`, almost half of it ACKs | 16 |
| `epoll_wait` | 3 |
| Handling a report, of which the order table is 7 | 20 |
| Parsing, validating and queueing a request, and all else | 29 |

No function has over 5% by itself, which suggests cache misses throughout; the machine has no counters to prove it. The generator
needs about 18 µs. At 450,000/s the two take 18 cores, of which 9 are the kernel's floor from the table above. The matchers' nine
loops, their engines' helpers (3 cores at that rate), log writers and background threads need the other 14. So this machine's
roofline is about the target itself, with no core left for a burst. At 366,000/s and above, leaders also handed over because their
engine lagged.

With 200 sessions, one run of 9daf99f with six generator threads started at 234,000/s and passed no rate. The p99 was 10.4 to 11.3 ms up to 366,000/s, 276
at 457,000/s and 78 at 571,000/s. The threads that touch the matchers' new pages waited for the three background cores for two
thirds of their time, and from 457,000/s leaders handed over because their engine lagged.

## A busy host

One run of `busy-host --duration 6` at 9daf99f was invalid: the generator's lag had a p99 of 94 ms, and the waits 152. The
gateways' loops hardly waited for a core, so they kept spinning and `PollPacer` never ran. The log writers and the generator
waited instead, 1.5 cores each. A node's own run-queue time therefore does not reveal this kind of contention.

## With load shedding

One gateway with 333 sessions at 25,000 requests/s was profiled again for 12 s, on a busy machine, with the fair queue and the admission window. Neither is among
the methods with over 1.5% of the samples. Nothing was changed, because no part is large enough for its gain to show in a run.

| part | share of the samples, % |
| --- | --- |
| `write` | 25 |
| `epoll_wait`, mostly while spinning | 11 |
| `read` | 6 |
| The order table | 6 |
| Reading the clock | 4 |
| Encoding reports | 3 |
| Keeping the last message for duplicates in place of Heartbeats, which scans backwards for its start | 3 |

The generator had 28% in `epoll_wait`, 19% in `write`, 7% in `read`, and no method of its own above 2.5%.
