# The replicated log

## Problem

Every order waits for one commit, and a leader failure should cost about 25 ms. The design chose SOFAJRaft from
throwaway prototypes, but the best of them had a steady p50 of 2.1 ms and a failover of 35 to 45 ms. That p50 is about
five times the roofline of one fdatasync (0.15 to 0.4 ms) plus six loopback hops, and three times the 0.7 ms target for
the whole order path.

## Options

1. **JRaft behind `ReplicatedLog`**, with our heartbeat detector. To ship, it also needs our own log storage, an
   authenticated transport and a recovery gate.
2. **Aeron Cluster**, with a heartbeat timeout that code switches by election state. It cannot install a snapshot on an
   empty member.
3. **Our own Raft** on the matcher's event loop, with a worker for disk writes.

We built option 3 first, on the strength of the prototypes' figures, and compared it afterwards. The comparison confirms
the choice; it did not make it.

## Measured

An echo service with no FIX and no matching ([method](../../benchmarks/README.md)): five replicas on one otherwise idle
32-core AMD EPYC virtual machine, one disk, fsync on, 150,000 requests/s of 64 bytes. The engines ran in turn. Each cell
is the median and range of six runs, three each at 229a4c1 and 9970007, whose log code is identical. Times in ms.

| | ours | Aeron Cluster 1.47.4 | JRaft 1.4.1 |
| --- | --- | --- | --- |
| steady p50 | 0.90 (0.85–0.91) | 1.96 (1.87–2.23) | 2.53 (2.30–2.69) |
| steady p99 | 1.5 (1.4–1.6) | 4.1 (2.8–5.8) | 10.8 (10.4–14.9) |
| steady p99.9 | 2.2 (1.9–2.9) | 8.2 (6.5–9.0) | 16 (15–68) |
| worst wait, leader killed, first election | 22 (17–26) | 284 (262–1,312) | 133 (109–1,139) |
| the same after three earlier elections | 15 (14–17) | 272 (246–282) | not run |
| highest rate with p99 under 10 ms, million/s | 4.6 (1.55–5.2) | 0.76 (0.49–0.80) | see below |

```sh
bin/bench-peers ENGINE steady --warm-up 8 --duration 10
bin/bench-peers ENGINE kill --warm-up 6 --duration 3
bin/bench-peers ENGINE kill --warm-up-faults 3 --warm-up 3 --duration 2
bin/bench-peers holdfast search --rate 400000 --warm-up 5 --duration 3    # aeron: --rate 200000
bin/bench-peers jraft search --rate 40000 --warm-up 10 --duration 3
```

JRaft missed the 10 ms limit at 40,000 requests/s in five searches (p99 11 to 15 ms) and reached 270,000 in the sixth.
Six more searches, from 160,000 after a 22 s warm-up, each met a stall of 157 to 277 ms in the first step. We did not
find its cause.

## Choice

Ours is the default. Its p50 is 2.2 times lower than Aeron's and 2.8 times lower than JRaft's, and it alone has a median
failover under 25 ms. It uses the machine only through `Environment`, so the production code runs in the
[deterministic simulator](simulation.md). The cost is about 4,900 lines of consensus code without a library's years in
production. JRaft and Aeron remain in `benchmarks/`.

## Limits of the comparison

- The JRaft adapter is for benchmarks only: it has no snapshots and no recovery gate, and it uses the RocksDB log. The
  prototype did better with a flat log (p99 6.1 ms), and with warm elections (50 to 61 ms on RocksDB).
- We tuned the peers ourselves. Aeron ran on Java 17, because 1.47.4 does not start on Java 25, and its threads park for
  50 µs instead of spinning. Its detection timeout is 50 ms, JRaft's 20 ms and ours about 10 ms.
- A search step lasts 3 s, so the rates are not sustained rates, and one slow step caps a search: our 1.55 million came
  from a p99 of 11.3 ms at 1.6 million.
- Every latency includes up to 0.25 ms of client batching. Our p50 is still about twice the roofline, and we did not
  measure how much of JRaft's excess is thread hand-offs.
