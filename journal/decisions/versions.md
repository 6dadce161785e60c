# Versions, membership and link checksums

## Problem

A replay regenerates reports, so a changed matching rule would have changed history, and a field added to `OrderRequest`
would have made the validator skip every stored order. Nothing recorded the cluster's size, and nothing checked a frame.

## Rules by version

| option | outcome |
| --- | --- |
| Each request carries its rule version | Rejected. Background steps, closes and sweeps belong to no request, and a new gateway could commit a rule that an old matcher lacks. |
| A committed `ActivateVersion` | Chosen. Every replica switches at the same entry, and a snapshot holds the version. |
| An operator activates | Rejected. A forgotten command would leave known wrong answers in force. A rollback is possible until the last node is upgraded, which an operator controls anyway. |

Version 2 activates without waiting for every node. A node of version 1 cannot link, so none can be surprised, and the
gateways need no code for the old rules. Later versions wait until the leader has a link to every matcher and gateway.

Stopping at an undecodable command turns one bad message into a stopped venue, since every replica meets it again at each
restart. So the leader validates every request of a batch before it proposes. Entries of version 1 still skip.

The layouts were three hand-written tables. `MessageLayout` now reads them from the generated decoders by reflection,
once. The SBE intermediate representation would have been the direct source, but needs the code generator at run time.

## Frames

A checksum per socket write would be cheaper than one per message, but the receiver could then dispatch nothing until the
whole write had arrived. The first draft had only a trailing CRC. A flipped high bit of the length then made the receiver
wait for up to 512 KiB while keep-alives held the link open, so the length got 12 parity bits of its own. The frame count
in the checksum catches a relay that drops or repeats whole frames.

## Identity

The file holds the matcher count, and not the addresses, which `replace-matcher` changes. It is kept twice, because one
flipped bit on each matcher would otherwise have stopped a cluster whose data was whole. A version-1 directory has no
count, so the migration has to trust `cluster.toml` once.

## Failed fsync

Linux marks the pages of a failed fsync clean, so a restarted process reads data that the device lacks. Refusing file
systems without direct I/O would not have covered the buffered files, and would have ruled out some test machines. A node
now evicts its whole directory from the page cache at start-up, at the price of a cold read.

A marker file cannot end a restart loop, because the failing disk would have to store it. The uptime needs no state: a
failure within 15 minutes of the start gets an exit code on which systemd gives up.
