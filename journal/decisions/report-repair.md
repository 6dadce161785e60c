# Repairing reports and snapshot images

## Problem

A matcher that read one corrupt report discarded its log and state. With one flipped bit in a different report on each of
three matchers, a single resend erased the venue, although every record had two good copies. An unknown file version took the
same path. `DamagedStateFilesTest` reproduces both.

## Reports

Every replica gives a record the same position, and its checksum includes that position. So any copy verifies itself, and
trying each byte offset finds the next record behind damage without an index.

| option | verdict |
| --- | --- |
| Install a peer's snapshot | Moves gigabytes for one record, and never ends when every peer has some damage. |
| Copy the disk block or the file from a peer | Fails when the copies have different damage in one block, or the peer has compacted the segment. Not built. |
| Fetch only the record that a read asks for | A scrub does not know where the records of a destroyed range were. Not built. |
| Keep fetched records in a side file | One more format, which snapshots would have to carry. Not built. |
| Ask for the intact records of a range, merge the answers, rewrite the slice | Built. |

- A slice is written only when every needed record is in hand, and from verified records alone. Patching a block that was
  just read would write zeros over good records after a transient read error.
- A compacted file is local to its replica, so it is rebuilt whole and renamed. It is padded to its old length, because the
  snapshot lists that.
- Damage in a reclaimed record needs no peer, and the peers may have dropped it. Below the reclaim position, and in a
  segment's last 512 bytes, where padding looks like a lost record, the index decides what is needed.
- "I have no copy" counts only from a peer that has applied that far and has not finished a later reclaim pass. Otherwise a
  lagging follower would stop the venue over a report that nobody needs.
- The first matcher to learn of a loss tells the others, which would otherwise wait for it for ever.
- A restart used to cut the segments back to the snapshot. That deleted what could be the last copy when the member then
  installed a peer's snapshot instead of replaying. They now stay, and a replay overwrites them with the same bytes.
- A restart still does not read the segments, which would add a pass over all retained days. The scrub starts at once instead.

Single runs with three matchers on one busy machine, each damaged differently:

| damage | result |
| --- | --- |
| A deleted 64 MiB segment, from the restart, partly under 50,000 requests/s | Byte-identical after 15 s |
| A deleted compacted file of 7.8 MB, with the peers reading their index in 8 KiB calls per request | Unfinished after 25 s |
| The same in 128 KiB calls, which end at the requested range | Byte-identical after 2.5 s |

The last run had a leader change 46 ms into a repair. The event loop then compared 50,000 locators in one step, which the
worker now does. One repeat of the run had no leader change.

## Images

Members snapshot in turns, so their images are of different entries: even an idle cluster's were at 917, 917 and 918. Under
load the order of pages differs too. No peer has the bytes of a damaged block.

| option | verdict |
| --- | --- |
| Fetch the block from a peer | Works only for equal images, which is rare. Not built. |
| Snapshot at one index in one page order | Every member would write at once, and copied pages would wait for the scan. Not built. |
| Keep the previous image and its log | Doubles both on disk. Not built. |
| One XOR block per 32 | Built. It adds 3.1% to a large image, and also helps a cluster of one. |

What is left: two damaged blocks within one group, in the image of every matcher, while all are stopped. They then wait, and
delete nothing.

A new image is read back before the log goes, in direct reads of 128 KiB, which [background-io.md](background-io.md) found
harmless. New segments are left to the scrub: peers hold the same bytes, and reading them would more than double that I/O.

An idle matcher replaces a damaged image at the same entry, and so at the same path. A crash during that write, or a peer's
download across it, gave a file with valid blocks of both writes. It loaded as intact, although the two order their pages
differently. A temporary file and a rename would cover only the crash, so each block carries a write ID instead. Parity
blocks do too, since an old one would rebuild a wrong block.

## Versions

A segment header has no checksum, so a flipped bit in its version looks like a newer release. A second header format was
not worth that: a version one bit away is damage, and any other stops the node, which loses nothing.

Layout versions are in one table, not at each region's constructor, so that the table is also the record of which regions each
cluster version has. A renamed region then fails a test instead of reading as zeros.

## An I/O error proves nothing

| fault at fbf729a | cause | change |
| --- | --- | --- |
| One failed `stat` overwrote both checkpoints | `Files.isRegularFile` returns false after any error. | `FileStatus` throws, and `ArchitectureTest` forbids the JDK's methods. The direct I/O probe accepts only EINVAL and EOPNOTSUPP as "unsupported". |
| EIO on all matchers for 3 s stopped them all | Unreadable bytes appeared as zeros, so each answered "I have no copy". A matcher that did get a copy stopped on its read-back. | An answer after a read error is final only for a bad block: one that fails twice while its neighbor is read twice. A failed read-back repeats the repair. |
| A failed read during a load erased up to 4 KiB of reports | The next append rewrites the last block from memory. | That block stays unwritten until its repair, or the next snapshot. |
| 44 elections in 20 s for a report that no running matcher had | Any blocked delivery counted as a stalled disk. | It counts only while the repair waits for the local disk. |
| 700 MB a day leaked | JDK 25 never frees the aligned buffer that it makes for a heap buffer on an O_DIRECT channel. | `ChannelFile` copies through its own. |

Two attempts failed. Refusing the load for an unreadable last block turned a bad block into a snapshot download, and failed 9 of
`ReportRepairTest`'s seeds. Dropping the stall altogether would keep a leader whose reads fail and whose repair hangs.

`stopsWhenRepairedBlocksCannotBeReadBack` demanded the stop within 3 s, which is the second fault. Its replacement demands
that the slice stays counted as damaged while reads fail, and is repaired afterwards.
