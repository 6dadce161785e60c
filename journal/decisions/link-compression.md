# The leader's bandwidth

## Problem

On separate machines, leadership changed during 3 of 12 catch-ups of a restarted matcher, and a leader capped at 300 Mbit/s
cost 174 ms. The interface counters showed why. At 150,000 requests/s a leader of five sends 93 MB/s: each entry four times,
and the reports. Those machines sent at most 134 MB/s, and hardly more than 93 with 7% of steal time. A port of 1 Gbit/s would be
as tight. A catch-up took all that was left, the round trip to the majority rose from 3 to over 20 ms, and the handover rule did
what it should.

The catch-up's window was a fixed 128 KiB per round trip. If that exceeds the spare bandwidth, the queue grows until the
round trip is the window divided by the spare bandwidth, which has no bound.

## A window that follows the delay

`CatchUpWindow` now starts at 8 KiB, grows by a quarter per round trip up to 256 KiB, and halves when a round trip is 5 ms
longer than the shortest one. `CatchUpBandwidthScenarioTest` has the proportions of a 1 Gbit/s network. With the fixed window and
no compression, it had 13 leader changes during one catch-up of a second's backlog.

With this window and compression, 22 restarts on separate machines had four leader changes during a catch-up, apart from snapshots:
two silences of the leader and two slow leaders, none for its round trip to the majority. Runs without a fault have as many.

## Compression

| option | why not, or result |
| --- | --- |
| Compress every log entry, as a backlog's are | It is done once for all followers, but leaves the reports, two fifths of the bytes. A snapshot is due after so many bytes of log, so a replay would be several times longer. |
| One Zstandard stream per link | A damaged block header makes the receiver wait for bytes that never come, and each link needs native memory. |
| **Independent blocks of whole frames, at each flush** | The leader sends 25 MB/s instead of 93. The frames' checksums cover the block. |

Only the third was built. A node sends blocks only to a peer that supports cluster version 3. On one host it is off, because
loopback has no such limit and the cores do. A third of the simulation's seeds have it on.
