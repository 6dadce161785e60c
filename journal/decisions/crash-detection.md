# Detecting a crash before the kernel has freed the memory

## Problem

A killed leader was detected no sooner than a paused one, after 5.6 and 5.5 ms, although a closed link needs no timeout. Linux's `do_exit` drops
a thread's address space before its descriptor table. So the last thread frees all memory while it still holds the sockets.

A JVM with ZGC, 1.5 GB off the heap in huge pages and 15 more threads was killed six times each way, alternately, on a loaded 32-vCPU machine:

| from SIGKILL to the peer's end of stream | median, ms | range |
| --- | --- | --- |
| As it was | 79 | 74 to 99 |
| With a child that shares the address space | 1.2 | 1.0 to 3.9 |

## Options

| option | why not, or why |
| --- | --- |
| A lower failure timeout | It is what causes the elections without a fault. |
| A liveness socket in a thread with its own descriptor table, or in a helper process | It would close without waiting for the other threads. But it is a second connection between each pair of nodes, with its own handshake, proxies and mixed versions. Not built. |
| Making a thread with its own table the last to exit | Nothing orders the exits. |
| **A child from `clone(CLONE_VM)` that reads a pipe** | No thread of the JVM is then the last user of the memory. The pipe closes with the sockets, so the order is certain. No protocol changes, and the gateways gain too. |

The child runs `fgetc_unlocked` on an unbuffered stream, because `clone` calls a function with one argument, and there is no native code.
`fgetc` would hold the stream's lock, for which `exit` waits.

Only learners have one, where it cut the subscribers' silence at a kill from about 250 ms to 19. Matchers had one up to 8ce45a7c. At the venue's size their
links then closed no sooner than the failure timeout, and three kills took 80 ms at the median against 17 with release 0.3.0. That the child caused this
is suspected and not shown; it was removed because it showed no gain.

## Costs

- `ps` shows a second process with the matcher's command line and resident size.
- The sockets still wait for every thread to exit, including one in an fsync or in a run queue. The failure timeout bounds that.
- The out-of-memory killer ends both processes at once, so that crash may be detected only by the timeout.

## At the venue's size, it has shown no gain

With 17 nodes on one machine at 150,000 requests/s, three kills were detected after 6.7, 8.0 and 4.6 ms, and one of them by the timeout of 8 ms. In an earlier run, whose nodes had
released their core sets, the median of three was 3.1. So the threads that queue on the saturated background cores probably delay the close.

The first 150 ms of those kills took 80, 98 and 41 ms, against 17, 16 and 23 with 0.3.0, and pauses did not suffer like that. The flight recorder showed a loop of
another node stalled for 23 to 26 ms each time. The child may run on any core, and frees the memory in the kernel, so it may be what holds a loop's core. That is a guess:
confining it to the background cores, and a run without the child, are the next experiments.
