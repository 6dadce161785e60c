# Learners

## Problem

Market data and a distant standby need a copy of the state that no order waits for, and that may be slow, far away or dead.

## How a learner gets entries

| option | outcome |
| --- | --- |
| A follower without a vote, in the leader's streams | Rejected without a build. Every array and set over the members would need a mask. A new link voids acknowledgements, a lagging member holds back the log, and the leader would send every entry once more. It would also get entries that are later truncated. |
| The learner requests each batch | Rejected without a build. It adds a round trip to every entry, which is 20 ms for a standby. |
| The learner subscribes at one voter of its choice | Chosen. A voter keeps one index for it. Flow control is the link's queue, and the learner needs no acknowledgements. |

Every entry that any voter passes on is final, so the learner takes whatever continues its log, from any link, and subscriptions need no IDs.

## Which entries

A committed entry can still be lost if only a bare majority holds it, no gateway has seen it, and one disk is stale. A learner that had applied it would
have to stop, and its feed would have shown a trade that never happened. So voters send only confirmable entries. A follower could tell that from the
gateways' statuses alone, but those come every 10 to 50 ms. The leader therefore adds its own confirmable index to each Append.

## Knowing that it is stale

At first a leader's position counted as of its arrival. On real processes, a learner that resumed from a pause of 21 s read the old positions in its
sockets, and called its market data current for 0.6 s while 74,400 entries behind. Now it sends its own clock to each voter, whose updates echo it. That
also covers a queue in the network, and needs no common clock.

## No membership

The matchers do not list their learners. A key in `credentials.csv` admits one, which they reload while running. So adding one needs no log
entry and no cluster version, and nothing can wait for a learner by mistake.

## Not holding back the log

Learners have their own snapshot server, whose transfers the snapshot manager does not see. So a transfer fails when its source
publishes the next snapshot. At first it then started from nothing. Five seeds of 1,500 had a learner that never became current: 5.9 MB
at 1 MiB/s, against a snapshot every 1.5 s. A day's reports at a peak's snapshot rate are the same case.

| option | outcome |
| --- | --- |
| The source retains its snapshot, as for a voter | Rejected without a build. It retains at most ten cycles of log, so the same failure only moves to a larger state, and a learner would use a voter's disk. |
| Keep complete files, and compare the end of each with the source in every attempt | Rejected by arithmetic. It costs a request a file, so with enough files the comparisons alone outlast a snapshot. |
| **Keep complete files, and compare again only for another source or term** | Chosen. All five seeds catch up. |

The next attempt goes to the same source, whose snapshot is then the newest, and first fetches the files that the previous snapshot had too.
The image therefore comes last. Voters still start from nothing, because their disk budget does not count kept files.

## Stalls of the Raft-level test

`LearnerLogTest` stalled in 2 of 3,000 seeds. In both, every matcher was recovering beside an empty disk, and no learner was involved. Seed 347
is fixed in the test (`journal/reviews/market-data-test-changes.md`). So is seed 2331, which later recurred as 1656 and 2568: the simulated operator confirmed
only the matchers that advised it, whereas `confirm-disks` confirms every recovering one (`journal/reviews/quarantine-test-changes.md`).
