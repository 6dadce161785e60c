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

Running `EngineWarmUp` on small pages did not shorten it beyond the noise: 0.32 to 0.37 s against 0.33 to 0.66.

## Results

`holdfast bench restarts --faults 1` at the venue's size on one 32-vCPU machine, with 3 to 4% of steal time. There was time for
**one run a side**, not three. That of 063e478 was valid, with no violation. That of fbf729a was cut off before its check, so both
columns are from the matchers' logs, from "starting" to "recovered". The JVM's start adds about 1.3 s.

| measure | target | fbf729a | 063e478 | |
| --- | --- | --- | --- | --- |
| A killed matcher counts towards the majority, with the JVM's start | 2 s | not recorded | 3.4 s | missed |
| It can lead | 8 s | 22.1 s | 22.3 s | missed |
| The age of its snapshot | | about 40 s | 35 s | |
| The interval between one matcher's snapshots | | 70 to 90 s | 25 to 32 s | |
| An empty matcher can lead, after 16 million requests | 12 s | 57.4 s | 19.5 s | missed |
| The worst second's p99: killed / empty / snapshots | 1.5 times the steady one | not recorded | 40 / 26 / 135 ms | missed |
| The median second's p99 in those phases | | not recorded | 15 / 12 / 14 ms | |
| The whole cluster serves again, at d8ba4b6 with 10% of steal time | 6 s | not run | 12.4 s | missed |

- **The replay holds the killed matcher.** It ran at 0.43 million requests/s beside the loaded cluster, and fbf729a's at about 0.47,
  where the engine alone reaches 1.28. With a start of 3.5 s, an age A and a rate R, the time is 3.5 + 0.15 (A + 3.5) / (R - 0.15).
  For A = 35 the roofline is 8.6 s. The slow replay was not profiled. Only the worst age has halved.
- **The empty matcher** spent 8 s on 3.2 GB, 1.8 s on the load and 8.7 s on the replay. At the rate limit and the engine's own rate that
  would be 6, 1 and 2.5 s.
- **The whole cluster** had a serving leader 4.5 s after its start: 1.1 s for the log's scan, 1.5 s for the load and 1.8 s for the
  replay. The rest is mostly 4,000 Logons on cold gateways.
- **From about 8 million requests on, one member is always writing a snapshot**, for 6 s each and later for 12. The scenario's
  steady window (p99 28 ms) therefore held one too, and its ratios mean nothing. Some 6,000 accesses of 128 KiB to the busy disk are the
  likely cause. The read-back now takes four blocks at a time, which was not measured.

For the disk budget, one matcher with `disk_budget_mib = 15259` took 32.7 million requests at 150,000/s with no refusal and no violation. Its estimate
peaked at 12.9 of 16 GB, and its files at 9.8 GB. `holdfast bench long-day`, which adds four matchers and the leader kills, has not been run.
