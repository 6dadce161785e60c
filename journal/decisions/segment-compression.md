# Compressing report segments

## Problem

A request took about 350 bytes of disk, of which 170 were its reports. The target is 100 in all, with every report still readable by its
position, and with the same scrub, repair, download and backup.

## Block size and transform

A model compressed 24 MiB from the middle of a segment that `holdfast bench steady` of 0.3.0 had written: 4,000 sessions, 1,000 symbols, 1.21 reports
per request, and 142 bytes per report. For the UUID rows it replaced each ClOrdID with a name-based UUID. The figures are bytes per report, at Zstandard level 1.

| transform before compression | 16 KiB | 32 KiB | 64 KiB | 128 KiB |
| --- | --- | --- | --- | --- |
| None | **38.9** | 38.0 | 37.5 | 37.2 |
| Without the records' checksums | 33.4 | 32.3 | 31.8 | 31.6 |
| And the fixed fields transposed by byte | 31.0 | 29.9 | 28.4 | 27.5 |
| And ExecID and time as differences, and the texts by field | 29.3 | 28.2 | 27.2 | 26.5 |
| None, with `--controls` (194 bytes before) | 43.0 | 41.6 | 40.8 | 40.2 |
| None, with UUIDs (177 bytes before) | 65.8 | 64.7 | 64.0 | 63.7 |
| All transforms, with UUIDs | 55.9 | 54.8 | 53.5 | 52.7 |

Level 3 saved 1 to 3% for a third more time. On a busy machine, level 1 compressed 200 to 300 MB/s and decompressed 400 to 500 MB/s.

The choice is 16 KiB without a transform. The guess that small blocks would cost much was wrong: 128 KiB saves 4%, and a session's resend decompresses
one block per report. The transforms save a quarter, but the file would then depend on the report's layout, and a damaged or unknown
record would need a second path. They are the next step if the disk matters more.

## Where the compressed bytes live

| option | verdict |
| --- | --- |
| Each slice compressed in place, with holes | No index, and repairs stay in place. Not built: a download, a backup and `cp` fill the holes. |
| A layer under `Disk` that hides the compression | Nothing above it changes. Not built: downloads and backups would move, and stage, 3.6 times the bytes. |
| A new file that takes effect with a snapshot, as compaction does | Not built: between two snapshots, up to 3 GB would exist twice. |
| A new file that takes effect at once | Built. A snapshot lists whichever file exists when it ends. The old file is deleted at once unless a snapshot or download may list it. |

The writer still writes every segment uncompressed first. Compressing from the memory tail would save those writes, and the read. That belongs to the work on the rate.

## Repair

A block's length depends on the library, so a repair in place may not fit. Rewriting the file for each slice would take 512 rewrites for a lost file, and could not proceed
while another part was unreadable. So a compressed file is repaired whole, like a compacted one. That takes about 110 MB of heap.

Records keep their own checksums inside the blocks, so peers exchange the same records whatever their files' formats. The index is there twice, because one bad
sector in it would otherwise hide intact blocks.

A compressed file that a crash has left beyond the snapshot may be a last copy, so it stays until it is written again. After a forced recovery it may
belong to the history that was given up, so it then supplies no record.

## Result

One run each on a shared, busy machine, which changes no size. The first row had neither the order history nor its index in the segments. The last two
had those, but no leaves of the report index, which add about 4 bytes.

| run | requests | segments, bytes per request | before compression |
| --- | --- | --- | --- |
| `full-day`, 3 matchers, over FIX | 4.4 million | 55 | 186 |
| `matcher-day`, 20-digit ClOrdIDs | 20.5 million | 64 | 228 |
| `matcher-day --uuids` | 20.5 million | 115 | 270 |

On the first run's files, a changed byte was repaired in 1 to 2 s, and a deleted file in 7 s. The results equalled the peers' files. A wiped matcher then downloaded the
snapshot, and a backup from a matcher with a damaged file had that repaired and passed its verification.

## Cost

- A damaged byte loses a block of about 110 reports on that matcher, and not one. Two matchers' damage collides 110 times as often.
- A purge had compared its result with the uncompressed size, and freed nothing in a compressed segment. It now writes a compressed file with zeros.

## From memory

With five matchers on one disk at 150,000 requests/s, that disk read about 400 MB/s. All of them fill a segment at the same instant, and then read it back at 128 MiB/s each. The newest 512 MiB
are in memory anyway, so the event loop now copies each step of 1 MiB from there, and the pace is 64 MiB/s. The read-back counts with its own length, so a segment takes 1.3 s instead of 1.

In six runs each, the disk's reads fell from 365 to 445 MB/s to 285 to 335. The disk stayed 95% busy, the compressors' CPU time fell by at most a tenth, and the latency did not change by more than the runs differ.
Keeping the uncompressed files, to see what their discards cost, gained nothing in one run.
