# Three threads in the matcher

## Problem

One thread did links, consensus, matching and delivery. A long engine step looked like a dead leader, a backlog delayed the
heartbeats and the first commit of a new leader, and a gateway's status waited behind its refused batches, which caused
useless handovers during a recovery.

## Decisions

| question | choice | rejected, and why |
| --- | --- | --- |
| One port, two loops with sockets | Every handshake runs on the I/O loop, and an authenticated matcher connection then moves to consensus, with its TLS state. | Raft messages through the I/O loop: two more hand-offs per commit, and heartbeats behind report writes. Handshakes on both loops: `ClusterBinding` would have two writers. |
| Ring sizes | One ring per direction and purpose, of any size. Long messages pass in fragments, and each user bounds its bytes in flight. | A ring per link: Agrona's ring must be eight times the longest message, so 8 MiB per link, and a simulation could not use tiny rings. |
| A full ring | The consumer always empties the ring into a queue of its own. That is one more copy. | Leaving entries in the ring: a role change would wait behind an engine backlog, and a status behind batches. |
| The applied index | The engine publishes a count of finished entries, and the log subtracts the queued ones from the last that it passed. | An index, which can be of a state that has been replaced, and could then open the recovery gate. |
| Where a snapshot starts | After the entries already passed. A download or a replacement fails a snapshot that has not started. | Waiting for it: an engine that is stuck on a damaged record would block the replacement that repairs it. |
| Who drops a command | Only consensus, by its own role. The engine reports every role change later and in order, so a gateway always learns of a drop. | Dropping on the I/O loop too, which needs a third view of the role. |
| Who echoes a gateway's status | The engine, so that a stalled engine is silent to the gateways even while the log is idle. | An echo from the I/O loop: gateways would keep sending reads to a stalled follower. |

## Measurements

One 32-core virtual machine (AMD EPYC) ran 5 matchers, 12 gateways and the generator at 150,000/s on 4,000 sessions, with
`holdfast bench steady failover --share-cluster --fault-kinds pause`. Its host took up to 200 CPU-seconds from a run of 60 s.
Every run is listed. The runs were short, so the JIT compilers were still at work.

The first series had 2 million resting orders, a warm-up of 6 s, 10 s of steady load and 6 faults. Five of its six runs are
invalid, because the generator lagged. Only the pair with the least steal time says anything:

| build | steal, s | p50, ms | matchers' CPU, µs per order | leader silences over 2 ms, per second |
| --- | --- | --- | --- | --- |
| One thread (22d23c3) | 101 | 3.2 | 51 | 19 |
| Three threads on every matcher (6c10574); invalid | 17 | 9.1 | 76 | 101 |

So the plain split was a loss there. Each follower kept a spinning consensus thread, and added an engine thread at about 45%
and two pipeline helpers at 25% each. Spinning threads got only 80 to 89% of a core, although a fifth of the machine was idle.
The wrong guess was that a follower's blocked engine costs no core.

The second series had 500,000 resting orders, a warm-up of 8 s, 6 s of steady load and 4 faults. In both variants a follower
starts the pipeline's helpers only at a backlog of 512 KiB, and the leader gathers for 200 µs after an uncommitted entry.
Those two changes were not measured by themselves.

| follower | steal, s | p50, ms | p99, ms | CPU, µs per order | silences per second | vote to first commit, ms | median fault, ms | worst fault, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Three loops that all block | 81 | 8.7 | 28 | 61 | 92 | 6.0 | 68 | 108 |
| | 11 | 4.6 | 50 | 56 | 48 | 1.7 | 24 | 32 |
| | 6 | 3.2 | 33 | 57 | 22 | 2.1 | 24 | 28 |
| **One spinning thread runs all three** | 70 | 6.2 | 40 | 58 | 42 | 2.4 | 31 | 37 |
| | 2 | 2.3 | 12 | 60 | 4 | 2.5 | 24 | 32 |
| | 8 | 2.2 | 14 | 61 | 4 | 2.1 | 30 | 101 |

The shared thread (`LoopLease`) is the default where gateways have no cores to spin on. The gateways re-pointed 2 to 7 ms after
the detection with it, against 2 to 3 ms. The likely cause is that the candidate's status waited for the I/O thread to wake, so
the shared thread now writes it before it releases the other loops. That change has not been measured.

The second series has no single-threaded row, because that variant crashed: it registered a moved socket with the selector
that still held its cancelled key. The simulator has no selector, so `LinkMoverTest` now covers this on real sockets. The
first series is the only comparison with one thread, and differs in size.

## Idle CPU is a miss

Each gateway's status now wakes three threads instead of one. With 12 idle gateways, on a machine that others loaded, the
loops of a matcher used 10 to 13% of a core together, against 6 to 8% for the one loop at 22d23c3 (one sample of 4 s on each
of three matchers). The target for the whole process is 10%. Not waking consensus for a status cut its wake-ups from about 570
to 470 a second, but no CPU time that showed, so that change was dropped. The next thing to try is a longer status interval
from an idle gateway.

## What the tests found

- A matcher that stops over a lost report first tells its peers. The stop overtook that message in the ring, so it now runs
  on the consensus loop, behind the message.
- Seeds use rings of 256 bytes, 2 KiB and 16 KiB, and one in five uses one thread. Half of the pauses of a matcher stop only
  one loop.
