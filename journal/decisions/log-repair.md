# Log repair

## Problem

Any damage made a replica erase its log and state, so one flipped bit on each of three members destroyed data of which
two good copies existed. An invalid last batch, a short segment and a missing `raft/` all read as a shorter log, and
that log voted: with the third member behind, an acknowledged order was lost without a log line. A downloaded snapshot
replaced the log before it was verified.

## Torn or damaged?

A power loss tears the last write of several members at once, so "an invalid tail does not vote" would need an operator
after every power loss. The replica must prove that a write was torn, without a second fsync. These options were
compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| A separate record of each write (PAR's persist record, TigerBeetle's header ring) | Without an fsync between the two, a record with a bad batch is still ambiguous. It is also a second write per commit. |
| An empty batch that seals the last one after a few idle milliseconds | It proves damage, never a torn write, and a real write can queue behind it. |
| A stamp and checksum in every sector | It splits every entry at sector boundaries, on the write path and in each reader. Zeroed blocks still pass for unwritten ones. |
| A checksum per sector in the header | A sector that is stale and one that is damaged both mismatch. |
| Zeros in the free space | A zeroed block, a hole in a sparse file and a payload of zeros all look unwritten. |
| A pattern from the log ID in the free space (chosen) | Reused segments must be filled again, which doubles the log's written bytes for good instead of until the first snapshot. |

The fill runs on its own worker in writes of 128 KiB, as it did for new segments. A blank block always follows the last
batch, so the end of the log is itself proven, and a file that ends early is loss.

A damaged last batch would leave the log's end unknown, and with three such members nobody could vote. The descriptor
is therefore at both ends of a batch, with its own checksum, and names the log's last index and term.

## Repair

Batches differ between members, so repair is by entry. Index and term identify an entry and all entries before it.

- **Overwriting the damaged blocks** was rejected: a peer's entries need not pack into the same blocks, and the write
  destroys the remains before the replacement is durable.
- **Cutting the log at the damage and following a leader** needs a leader, and drops later entries that may be the last
  copies.
- **Appending the entries as an ordinary batch** (chosen) needs no new file or crash protocol. Start-up collects every
  run of consecutive entries as a fragment, and assembles the log backwards from the end that the last descriptor names.
  A truncation, a repair and a gap are then the same case.

A gap is filled backwards because only the term of its last entry is known. Each answer carries the term before its
first entry. A member with a gap of its own still serves from its fragments, so one copy of each entry anywhere is enough.

Elections got no new rule. A member with a gap is suspended, as during a snapshot install. One that has lost its end, or
whose gap no peer can fill, is a replacement, so the others can elect without it if the entry was never committed.

## Measured

Three matchers on one busy machine, each without a different 16 MiB segment of a log of 55,000 entries: they fetched
4,600 to 6,400 entries each, and were whole 0.5 to 0.8 s after finding the gap, the opening of their links included.

## What failed

`RepairSimulationTest` damages all members down to one copy of each entry, and cuts their power during the repair. Seed
204 stopped a member with "no other replica has a copy" while four had one: they had answered "damaged" while they were
still repairing their own logs. That answer is now given only when no load, replay or repair can change it. The same
run showed that asking only the last source for 50 ms makes a log with hundreds of gaps take seconds; the others are now
asked as soon as it declines.
