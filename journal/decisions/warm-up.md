# One warm-up for both kinds of node

## Problem

A gateway's warm-up raised its peak memory to 557 MB, against a limit of 512, and a new cluster of 17 nodes on 32 cores was
ready after 16 s instead of 4. A matcher's warm-up had no real outage, and neither ran a real socket. In the first seconds after
an outage, the five matchers' compilers took 3 to 5 cores.

## Where a gateway's 19 s of CPU time went

The optimizing compiler took 10.4 s, the warm-up's thread 6.1 and the first-tier compiler 2.2. Two thirds of the optimizing
compiler's time was for the simulated matchers and brokers, whose code a gateway never runs again.

Each row is one run of a gateway's warm-up alone, without the ahead-of-time cache, on a busy machine. The rows are cumulative.

| change | optimizing compiler, s | the warm-up's thread, s | peak memory, MB |
| --- | --- | --- | --- |
| None | 10.4 | 6.1 | 513 |
| The other nodes' packages stay in the first tier | About 5 | 8.6 | 517 |
| A shorter scenario at four times the rate, 40,000 messages over a real socket, and fixed `malloc` thresholds | 7.9 | 5.6 | 474 |
| Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`) | 3.6 | 6.4 | 447 |

With less inlining, the gateway's own code took the same share of a profile as in a gateway beside it with the defaults. Lower
limits still halved the compiler's time, but saved no more memory, and their speed was not measured.

The old scenario disconnected 40 sessions a second, so few of its 48 were still logged on when their requests became late. The new
one has twice the pending notices from 70% of the requests. A matcher now runs the same scenario with more leader changes, which
removed the client that stood in for a gateway.

## A late subclass

A compilation log showed a matcher discarding dozens of compiled methods at the end of an outage, among them the engine's memory
access and the socket calls. All of them use a `ByteBuffer` or a `MemorySegment`, so the cause was probably the first load of
another JDK subclass of those. The class was not identified. A node now loads eight candidates at its start, and a log of broken
dependencies showed none in the next outage.

## Garbage

The first Logons allocated the order table's 100 MB while the simulated cluster was still on the heap, and twelve gateways'
collectors took 3.9 cores in that second. A gateway now collects, and reserves the table, before it reports ready: 0.5 to 0.8 cores.

## What remains

The cluster is ready after 10 s, and a gateway peaks at 505 MB or less. The warm-ups' own threads take most of that, since they run three matchers in unoptimized code.
Ready after 4 s means ready without a warm-up, which cost [354,424 rejects](../measurements/gateway-speed.md#a-cold-start).

| not built | reason |
| --- | --- |
| A stub in place of the matchers | It would repeat the gateways' protocol, and would not follow its changes. |
| Method profiles in the ahead-of-time cache, from a training run with orders | It would spare the warm-up's thread and the first tier, about half of the time. Every installation would have to run a cluster under load. |
