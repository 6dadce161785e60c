# Smaller snapshots and faster restarts

## Problem

After a day's orders a killed matcher needed about 40 s to return, and 30 million orders did not fit 16 GB. Both follow from
the image's size. A snapshot is due when the log is as long as the image, so the image sets the length of a replay. The disk
budget reserves 3.25 images: two, and a log of 1.25.

A run of fbf729a (3 matchers, 100,000/s, a busy machine) had a restart of 17.6 s, of which 3.2 s passed before the log had caught up.
Its snapshot was 66 s old.

## Reuse or compression

The plan was to split the image into files by address range, and to reuse the unchanged ones. Two real images of that run, about
9 s apart, show what either option saves. Sizes are MiB.

| region | size | unchanged 1 KiB pages | in unchanged 4 MiB ranges | in 32 MiB ranges | LZ4 ratio | Zstandard 1 ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Orders | 466 | 67 | 0 | 0 | 0.51 | 0.32 |
| ClOrdID texts | 306 | 285 | 280 | 224 | 0.43 | 0.26 |
| ClOrdID buckets | 233 | 6 | 0 | 0 | 0.69 | 0.59 |
| Report index | 123 | 114 | 16 | 0 | 0.71 | 0.55 |

Reuse saves 20 to 26%, and less over a real interval of 25 s or more. It also needs a write barrier, or a hash of every page.
Compression saves about 60%, and shrinks downloads and both images on disk as well. So compression was built, and reuse was not. On top of
compression it would save 13 to 17% of the bytes, and a fifth of the processor time.

| Zstandard level, 128 KiB frames, one thread of a busy machine | ratio | compresses, MB/s | decompresses, MB/s |
| --- | --- | --- | --- |
| 1 | 0.39 | 233 | 533 |
| -1, chosen | 0.43 | 309 | 824 |
| -3 | 0.51 | 388 | 943 |
| -7 | 0.65 | 607 | 1,353 |

Transposing the bytes of each 8- or 16-byte word first made the ratio worse: 0.43 and 0.44 at level 1.

Blocks keep their size and their parity. A frame never spans two parity groups, so a group is the unit of a parallel load,
and the image needs no split into files for that.

## Each change

Single runs with a 1.26 GB image at level 1 on a busy machine, so only the ratios mean something.

| change | before | after |
| --- | --- | --- |
| Compression | 1,263 MB | 465 MB |
| A write with its read-back | 8 to 9 s in a cluster; the pacing alone takes 6.7 s | 3.7 and 4.2 s alone |
| Two compression workers beside the writer | 6.2 s of processor time on one thread | 2.7 s on each of two, and 1 s on the writer |
| Four load threads, version 2 | 1.8 s | 0.6 s |
| Four load threads, version 3, with the host's page faults | 7.8 s | 2.8 s |

These were not timed alone:

- `snapshot_threshold_mib` fell from 1,024 to 384, which is about 21 s of the peak flow instead of 57.
- With that, members became due one after another, and the leader handed over to the one that was due next: three handovers in
  a round of three. It now picks the last writer, which gave one or two.
- Followers keep the log for a lagging member too, because the leader now changes during most downloads.
- A download asks the follower with the latest snapshot, at 500 MiB/s, with 2 MiB in flight and disk accesses of 512 KiB.
  Accesses of 128 KiB read 500 MB/s from an idle disk, and those of 4 MiB read 2,000.
- A downloaded segment that replaces no local file is not read again. That read could only leave its damage to the scrub.
- A restarted matcher often became due during its replay, and copied pages for the last 4 s of it. It now waits until it has recovered.
- A matcher starts from an ahead-of-time cache.
- The copy-on-write blocks stay in a pool, whose surplus over 64 MiB is freed at 40 MiB/s.

## A download on a full disk

A download staged every file beside the old state. It now skips the full segments that the matcher holds: unread if the scrub
covers them, and after a check if they are left from before the restart, since those were never synced. No own snapshot
starts meanwhile. If space is short, it deletes the segments that the offered snapshot shows as reclaimed. A segment that the peer
has compacted stays, because it may hold the last copy of a report.

## What failed

A second write of one image now has another length, and a crash can leave it under the first one's extent. Parity then
rebuilds the "last" block with the last-block flag set, and a prefix would load as the whole state. Images therefore end with a marker, and
`CompressedImageTest` tries every shorter extent.
