# Market data: numbers that every learner agrees on

## The problem

A subscriber must be able to resume at any learner, so a message's number and bytes must depend only on the log. Three things
stand in the way:

- A learner starts from a snapshot, which a voter may have written. Voters must not pay for a feed.
- A bulk cancel takes effect at once, but its orders are swept and reported over seconds. The feed must remove them at once,
  so at a snapshot in the middle of a sweep, the feed is ahead of the state.
- Data of cluster version 4 has no count at all.

## Numbering

| option | cost on voters | result |
| --- | --- | --- |
| Number by log index and position in the entry | None | Not dense, and SoupBinTCP counts messages implicitly. |
| A learner stores its own count beside each snapshot | None | Fails for a snapshot from a voter. |
| Count every event, and add the unswept orders at a load | A counter update on every removal | Each closing path must know whether its order was visible. Takers, replaced orders and detached runs differ. |
| **Count an order's last message when it is added** | A counter update for an add, a reduction and a fill | Chosen. |

Every visible order ends with exactly one message: a removal, or the fill that empties it. So the replicated count is the number
of messages plus the number of visible orders. No removal touches it, and a sweep's progress is irrelevant. A learner lists the
orders that are not cancelled, and subtracts their number. The same identity is checked after every entry, between two pieces of
code that share nothing; a mismatch stops the learner.

A feed session starts at the end of the entry that activates cluster version 5 or records a data loss. Its first messages list
the whole state, so that it starts at number 1, as SoupBinTCP requires. Voters need the number of visible orders for that. It is
the resting order count unless a sweep is pending, and only then do they walk the books.

## Bulk cancels

Walking the session's list in the engine would cost all of a session's orders for each mass cancel of one symbol. The builder
instead links orders by session, instrument, side and time in force. From cluster version 4 on, a barrier covers all present
orders of such a scope, so the builder needs no barrier values.

Consecutive bulk cancels are merged and sorted by OrderID. The order must be the same after a restore, and removing a close's
orders session by session would show which of them have one owner. The feed's loop sorts runs of 8,192
OrderIDs, one a step, and merges them as it publishes. One sort of 10 million would have stopped its heartbeats.

## Snapshots

| option | result |
| --- | --- |
| Encode all books between two batches | Stalls the live feed for the whole encoding. |
| A second copy of the books on a thread that pauses | Doubles the memory and the work of every message. |
| Encode an instrument just before its next change | One deep book stalls the feed. |
| **Pages of 128 orders, copied on write** | Chosen. A capture copies one reference a page. |

| who encodes it | 2 million orders at 300,000 requests/s |
| --- | --- |
| The feed's loop, 512 orders an iteration | 3.3 s |
| The same with 1,024 | 3.4 s, on a host with more steal time |
| **A worker, 4,096 orders a chunk** | 1.0 to 2.6 s in four runs. Chosen. |

The live feed's longest silence is still 6 to 17 ms longer during a snapshot. The builder then copies nearly every page once, 88 MB in all, which is the likely cause.

SoupBinTCP 3.0 has no unsequenced packet from the server. So a snapshot is a SoupBinTCP session of its own, named `SNAPSHOT`.

## Staleness

A stock client moves only when it is disconnected, but an election must disconnect nobody, and a learner cannot tell a slow
election from a partition. So there are two steps: a notice after 750 ms, and a disconnect 5 s later.

A login at a number that is no longer kept is rejected. SoupBinTCP would allow accepting it at a higher number, but a client
that does not compare the two would then build wrong books.

## FIX

The FIX port consumes the order-by-order messages on a loop of its own, so its writes delay no binary subscriber. Changes are
encoded once for each instrument and depth, and copied into each subscriber's message. One symbol's changes are never split,
because a state between two parts would be none that the book had.

A ResendRequest is gap-filled and ends the subscriptions with a reject. Continuing them would leave the subscriber with wrong
levels.

## The builder's cache misses

A profile at 100,000 requests/s on a busy machine had the learner's engine at 49% of a core, the builder at 36% and the FIX port at 43%. Four fifths of the builder's
samples were in its hash maps and linked records. It now reads ahead for 64 events at a time. With 2 million orders and alternating removals and adds, an event took
1,440 to 2,580 ns of CPU before (median 2,100) and 1,130 to 1,450 ns after (median 1,310), in four alternating runs of three rounds. The subscriber that verifies
the books took 58% of a core there, so it may fall behind at three times the rate; it is not timed.

Two thirds of the builder's samples are still cache misses. An arrival number in each record, with a sort for each snapshot, would replace the list in time order and
two misses of each removal. It is not built, because the builder is [a tenth of the feed's latency](../measurements/market-data.md#where-the-time-goes).

## The learner's disk and snapshots

| option | result |
| --- | --- |
| Write the log at once, as a voter does | The orders' p50 was 9.4 ms and their p99 19 ms. |
| **Write it every 20 ms or 256 KiB** | 7.3 and 15 ms. Chosen. Both rows are medians of seven interleaved phases of 1 s. |
| Take a snapshot when it is due | At 300,000 requests/s one ran for half of the time. The feed lagged by 0.2 to 1.2 s in each, with 5,534 disconnects in 45 s. |
| **Postpone it by up to a minute while the engine is over 40% busy** | No snapshot and no disconnect for 59 s, and a p99 of 122 ms. The next one stalled the engine for 7 s. Chosen, because a shorter peak passes undisturbed. |
| Postpone it without a limit | Not built. The log and the replay after a restart would grow by 2 GB a minute. |
| Smaller steps of the snapshot's scan | Not built. In a profile, all copying of pages was under a tenth of a core. |
| Adopt a voter's image without loading it | Not built. It would remove the stall, but the learner's report segments must then match that image's. |

A snapshot that starts just before a peak still runs into it. The threshold of 40% is not tuned.

## A learner's death

The silence at a kill was 243 and 270 ms when the learner had subscribers, and a few ms when they had all moved before. The cause is the [kernel's order of exit](crash-detection.md),
and a learner now has the same remedy as a matcher. A pause or a dead host still cost the client's timeout of a second.

| option | result |
| --- | --- |
| A timeout of 150 ms | Every stall of a busy host is a disconnect. |
| Always two connections | Doubles the traffic and the learners' writes. |
| **Heartbeats after 50 ms, and a second login after 100 ms of silence** | Chosen. The first learner to answer is kept, so a false alarm costs one login. |
