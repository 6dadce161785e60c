# Snapshots

## Problem

The state is 1 to 2 GB, and a leader that is silent for 10 ms is replaced. A snapshot must not stop the event loop, and
a restore must fit in a 15 s restart.

## Options

Only the last was built; the others were rejected on paper.

| option | why not, or why |
| --- | --- |
| Serialise between two entries | Seconds of silence. |
| `fork` | Not safe in a JVM, and absent from the simulator. |
| Snapshots on followers only | The leader needs one too, to truncate its log and to serve an empty peer. |
| Versioned records and an incremental serialiser | Every table needs its own encoder, decoder and version rule, and a restore rebuilds every hash table. |
| Copy-on-write image of paged memory | One mechanism for all tables, and a restore is a bulk copy. The price: the image is tied to the tables' layout, so a layout change needs a new layout version of its region. |

## Design

- All replicated state lives in named, sparse `PagedRegion`s. Heap objects hold only indexes that a constructor rebuilds.
- A region is one contiguous address range with a write limit. Starting a snapshot zeroes the limit and the scan raises it
  again, so the usual write has one check, which it needs anyway for untouched memory. Small regions are scanned first.
- Where `mmap` cannot reserve 64 GiB per region (not Linux, or strict overcommit), a region is a growing heap array, as in
  the simulator. That is slower, copies when it grows, and is limited by the heap and to 2 GiB.
- The unit of copying is 1 KiB. An order writes to several random pages; with 2 MiB units the first few hundred orders
  would copy the whole state.
- The event loop copies pages into blocks, both for the scan and before a first write. The worker sees only finished
  blocks, so there is no race to reason about, and the simulator runs the same code.
- A copied page goes to the file next, out of order, instead of waiting for the scan. The backlog then grows only while
  pages are dirtied faster than the disk takes them.

## Measurements

The engine alone on a real event loop and disk, ZGC, 4,000 sessions, one symbol, entries of 100 new orders, 4 million
resting orders and 6.5 million ClOrdIDs (814 MB). A shared 32-core AMD EPYC VM at load average 8 to 18. Three runs.

| | result |
| --- | --- |
| Writing 786 MB at 150,000 orders/s | 4.2 to 4.4 s; applying never waited |
| Event loop time per order, without and during the snapshot | 2.1 to 2.3 µs, and 2.7 to 2.9 µs |
| Longest step during a process's first snapshot | 4.1 to 6.4 ms |
| Longest step during its second (one run) | 1.6 ms |
| Restore of 786 to 862 MB | 0.45 to 1.2 s |

## What failed

The first `startSnapshot` of a process took 14.7 ms (under a profiler), enough for an election, although it copies no
page. The engine now starts and aborts a snapshot of throwaway state when it is constructed, which loads the classes.
The first start then took 1.4 ms and the second 0.5 ms. The one long step during the first snapshot remains. It is
probably the JIT compiler discarding code that had never taken the copy-on-write branch; that was not confirmed.

## A wider download window

On separate machines a snapshot arrived at under 80 MB/s, which matched the window of 768 KiB and a loaded round trip of
10 ms. With 2 MiB it arrived at 61 MB/s, and the extra chunks only waited in the source's socket, ahead of its heartbeats.
One connection through that network's tunnel is the limit, so the window stays.
