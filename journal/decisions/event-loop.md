# Event loop: spin or block

## Problem

An order crosses six sockets and two worker hand-offs. If each one wakes a sleeping thread, the wake-ups cost about as
much as the fdatasync. A loop that always spins avoids them, but an idle node must stay under 10% of a core, and a
whole cluster must run on 2 cores.

## Measurements

`RoundTripBenchmark` (platform test sources) sends one 128-byte message back and forth over one link between two event
loops in one JVM: loopback, closed loop, 20,000 samples after as many for warm-up, three alternating rounds. "Worker"
adds one empty task on the answering side. The machine was a 32-vCPU AMD EPYC VM with other load on it (load average
7 to 9), so the tails are noisy. Times are in µs, one figure per round.

| loop spin | worker | p50 | p99 |
| --- | --- | --- | --- |
| none | none | 92, 85, 84 | 275, 227, 150 |
| 50 µs | none | 11, 17, 18 | 22, 31, 55 |
| none | parks at once | 173, 198, 195 | 696, 354, 338 |
| 50 µs | parks at once | 54, 80, 44 | 181, 192, 110 |
| 50 µs | spins 20 µs | 19, 18, 12 | 137, 141, 44 |
| 50 µs, TLS 1.3 | none | 26, 19, 28 | 91, 51, 125 |

Each wake-up costs 35 to 50 µs on this VM. By itself, the loop's spin saves about 70 µs per round trip, and the
worker's about 40 µs per task. The requesting loop allocated 0 bytes per round trip without TLS, and 2.7 KB with it.

A loop that works once every 2 ms, as a leader's heartbeat does, used 4.0% of a core when blocking and 5.2% with the
50 µs spin (one run of 2 s each, JIT warm-up included). Its mean period was 2.2 ms in both.

## Choice

The loop spins for 50 µs after work and a worker for 20 µs, on machines with at least 8 cores. Smaller machines never
spin, because a spinning thread would hold the core that its peer needs. These two values are a first choice and have
not been tuned on a cluster. A spin helps only if the next event arrives within it: a loop that waits for a 140 µs
fdatasync with no other traffic still blocks.

## Related decisions

- **Timers.** The selector's timeout counts whole milliseconds. The loop rounds up, so a wake-up is late by at most
  1 ms minus the spin time, plus scheduling delay. Rounding down would turn every timer into up to 1 ms of spinning.
- **One copy per socket call.** All I/O passes through one direct buffer. Callers can then use heap buffers that grow
  on demand, and the loop never changes the position of a `ByteBuffer` that a worker also reads.
- **File descriptors above 127.** The JDK's selector looks keys up in a map with `Integer` keys, so an event may box
  one. `-XX:AutoBoxCacheMax` should avoid that. The benchmark has too few descriptors to show it.
- **The TLS handshake runs wholly on a worker,** not only the engine's delegated tasks, because a client's first `wrap`
  also generates keys and loads classes. Record encryption stays on the loop.
- **Logging** uses Logback's asynchronous appender, which drops events when its queue is full. slf4j-simple writes on
  the calling thread, so a stalled disk under the log file would look like a dead leader.
