# TLS under load

## Problem

With `holdfast bench steady --tls` the load generator fell behind even at 50,000 requests/s, and a gateway grew to 550 MB.
A profile of a gateway showed the JDK's TLS at only about a sixth of its time, so the cipher was not the cause.

## Causes and changes

| cause | change | effect |
| --- | --- | --- |
| A read returned at most one 18 KiB buffer per loop iteration. When iterations grew long, the busiest session's backlog grew without limit. | Read the socket again while it fills the buffer. | With the next two rows: p99 at 100,000/s from 16.8 s to 15 ms, and from 318,457 violations to none. |
| Each connection held 70 KiB of buffers: 280 MB in the generator, all cold in the CPU cache. | A connection borrows buffers from its loop's pool while bytes are pending. | Not timed alone. A gateway's RSS did not change. |
| The generator's threads were sized for plain text. | One per 17,000 requests/s instead of 25,000. | Not timed alone. |
| The generator allocates over 200 MB/s and ZGC collected twice in 50 s, so the garbage landed on new pages: 19% of its time was in the kernel's page allocator. | A minor collection each second, with `--tls` only. | Its RSS from 6.0 to 2.9 GB; the allocator left the top of the profile. |
| Garbage fills a gateway's heap up to its soft maximum. | 256 MB instead of 384. About 110 MB is live. | RSS from 564 to 430 MB. Plain text stays at about 370. |

All runs shared the machine with other clusters, so the latencies are upper bounds and small gains cannot be told apart.

## What failed

- **Conscrypt 2.9.0** (BoringSSL) as the `SSLEngine`, on heap buffers: its native code and the JNI calls took 15% of a
  gateway's time, about what the JDK's code takes. It lowered a gateway's RSS to 430 MB, which the soft maximum does too,
  without a native library.
- **A soft maximum of 192 MB:** during 4,000 handshakes the collector ran back to back.

## What remains

- The JDK still allocates for each record, so a gateway collects every 2 to 4 s at 150,000 requests/s.
- In one run at twice the machine's CPU capacity, with the 192 MB heap, most of the 4,000 simultaneous Logons timed out.
  Each event loop has one handshake worker.
- Both valid runs at 150,000/s had a stall, of 160 and of 430 ms, that sets their p99. Its cause is not known.
