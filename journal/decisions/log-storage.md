# Log storage

## Problem

Every order waits for one fdatasync on a majority, and every election for two in a row. Five matchers may share one
disk queue. A power loss may drop any sector written since the last sync, and confirmed data must survive it.

## How to write

One 4 KiB write and fdatasync, 1,000 times, three alternating runs, on a 32-core virtual machine whose disk was also
busy with builds. Times in microseconds.

| method | p50 | p99 |
| --- | --- | --- |
| O_DIRECT into a prewritten file (chosen) | 150, 180, 149 | 396, 516, 585 |
| buffered into a prewritten file | 227, 254, 156 | 719, 865, 517 |
| O_DIRECT, appending | 289, 343, 301 | 1,017, 957, 695 |
| buffered, appending | 496, 433, 481 | 1,299, 1,004, 1,905 |

Prewriting halves the time, because the sync commits no file-system metadata. It doubles the bytes written. Segments
are 16 MiB, so that the first is ready soon after a start; they are filled in 128 KiB writes, one per millisecond unless the spares run low.

## Layout

- **Rewriting the last, partly filled block** would save the padding (on average 2 KiB a write), but a torn rewrite could
  destroy confirmed entries. Every batch starts a new block instead.
- **Truncating in place** needs a second sync and has the same risk. A batch that starts at an existing index supersedes
  the old entries instead, and readers skip those by their term.
- **A separate file for term and vote** needs its own crash protocol and can disagree with the log. They are in every
  batch header instead, so a vote costs one log write. A higher term alone is not written: it promises nothing until a
  vote or an entry is stored with it. So a voter writes once, even if it hears the term before the request.
- **Torn or corrupt?** One write is in flight, so a valid batch after an invalid one proves corruption. The position and a
  random log ID in each header keep recycled segments and payloads from passing for a batch. Damage to the very last
  batch looked like a torn write, until the change in [log-repair.md](log-repair.md).

## Measured

Five processes, one disk, 7,500 entries/s of 2,000 bytes, from propose to apply on the leader, with other jobs running
(load average 13 to 40), so these are upper bounds: p50 0.84 to 1.3 ms and p99 3.3 to 7.4 ms in the better periods, p50 6
to 12 ms in the worst. The event loop allocated 6 KB in its best 3 s (22,500 entries), with no allocation per entry. An
empty replica installed a 2.5 GB snapshot (a sparse file at the source) in 16.5 s under that load.

Start-up reads the log twice, to index it and to replay it. That is the first thing to shorten if restarts are too slow.
