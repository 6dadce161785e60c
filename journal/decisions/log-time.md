# Log time

## Problem

The leader stamped each entry with its wall clock or the previous timestamp, whichever was later, and closed the day by its
own clock. A matcher whose clock was three days ahead, and that led for a second, closed the day, made the next closes
look done, and froze TransactTime for three days. A leader whose clock was behind froze it too.

## Options

| option | result |
| --- | --- |
| A member with a skewed clock may not lead | A clock can jump while its member leads, and in a bare majority that member may have the only complete log. |
| Followers refuse an entry whose timestamp is far from their clock | A wrong clock becomes a failed member, and two of them an outage. |
| A new leader asks for the clocks | It adds a round trip to each failover. |
| Time may advance only at a bounded rate | It cannot tell a weekend's downtime from a jump. |
| Every member keeps the others' offsets, from the Status that they send anyway | Chosen. An entry costs a few comparisons, and a new leader already has the answer. |

## The rule

The agreed time is the highest value that a majority of the clocks has reached: the same function as the commit index.
Offsets are relative to the monotonic clock, so a jump of the leader's wall clock moves nothing, even before the next
Status. A message's delay only makes a peer's clock look slow, which can delay a close and never advance it. To keep that
delay out of TransactTime, the leader uses its own clock while it is within 100 ms.

## What failed

- With only the clocks heard, a bare majority agrees on its slowest clock, so one slow clock would freeze the time. A silent
  member therefore counts with the previous agreed time, carried forward by the monotonic clock. The result always lies
  between two clocks that were heard. A restarted member takes that time from a peer's Status, or else from its log.
- The agreement first expired after 2 s without a majority. `LogTimeTest` then showed a bare majority with a slow clock
  4.9 s behind after an outage of 5 s. It now expires only after a 2 s gap in the member's own updates, since that could
  be a jump of the monotonic clock itself.
- A leader that resumed from a pause read the statuses that had waited in its sockets, and took them for slow clocks. The
  cluster simulation found TransactTimes 574 ms and more before the order. A lower agreed time is now adopted only once it
  has outlasted such statuses, and a leader without an agreed time proposes nothing.

## A log that is already in the future

A cluster of one, a majority of wrong clocks and a log of release 0.1 can all hold a future timestamp. Standing still is
the fault itself, and running at half speed would give wrong times for twice as long as the error. So timestamps step back
when a majority's clocks are more than 10 s behind the log. Smaller corrections keep the timestamps monotonic.
