# Keeping background I/O away from the log's fsync

## Problem

A matcher's restart delayed brokers by 67 to 338 ms, although the majority was untouched. All five matchers of the
benchmark share one device, which serves one request at a time, so the suspects were the snapshot's reads, writes and
deletions. A venue's matcher has its own disk, but its own snapshot shares that disk with its own log.

## Measurements

A probe wrote and synced 8 KiB in a loop while another thread worked on a file of 1 GiB; ext4 with `discard`, one run each.

| other thread | probe's median | probe's three worst, ms |
| --- | --- | --- |
| Nothing | 0.3 | 1.2, 1.2, 1.4 |
| Deletes the file | 0.3 | 28, 65, 67 |
| Deletes its name, then truncates and syncs 4 MiB every 15 ms | 0.3 | 5.9, 6.1, 10 |
| Reads it buffered, in 128 KiB calls (the kernel reads 8 MiB ahead) | 0.4 | 9.7, 9.8, 10 |
| Reads it directly, in 128 KiB calls | 0.5 | 2.7, 2.8, 3.6 |
| Reads it directly, in 2 MiB calls | 0.3 | 2.6, 2.7, 3.1 |

A wrong guess: that the exit of a process with 3 GB of huge pages stalls the device. It did not, in three trials.

## Choice

- `FileReclaimer` frees a deleted file in steps of 2 MiB. Reusing the old image's file would avoid the discards too, but
  covers neither report segments nor a discarded state.
- A snapshot is served and verified with direct reads. Resends stay buffered, because their reads are small and unaligned.
- Members take turns (`SnapshotTurns`). The earlier thresholds, staggered by 10% per member, started snapshots 3 s apart
  although each takes 4 to 7 s. A snapshot of all five now takes about 30 s instead of 7.

The three were not timed apart in a cluster. After them, a trace of every stall above 5 ms through a restart, an install
and five snapshots had two log writes above 20 ms (24 and 49), both during a snapshot; writes of 6 to 15 ms occur about
once a second with or without background work.
