# Memory and disk budgets of the matchers

## Problem

Replicas hold the same data, so one session could fill all of them at once. Each then stopped on its next write, again
after every restart, and not even a cancel worked. Three million refused orders took 306 MB of memory and 569 MB of disk.

## Decisions

The options were compared on paper, unless a row says otherwise.

| question | choice | rejected |
| --- | --- | --- |
| What goes through the log | One number: how many retained reports a session may have. The leader computes it every 50 ms, and commits it when it is off by a sixteenth. | The budgets, with usage computed by each replica. Allocated memory and compacted files differ between replicas, and every estimate would become a replay rule for ever. |
| A session's weight | Its retained reports, which the report index already counts, also for data of version 1. | A byte count for each session: a write on the order path, and nothing to subtract when a day is reclaimed. |
| Who is refused | A session may hold four times what is free below 90%. It needs no sorting, and each further flood can take only 80% of the rest. | A fixed quota refuses a large, honest broker on an empty venue. |
| The disk budget | The data directory plus a share of the free space, against the peak that a snapshot needs. | Free space alone swings by an image and the log at each snapshot, so restrictions would come and go. |
| Cancels | Each resting order reserves the memory and disk of its cancel. | A fixed margin: cancelling adds half of an order's memory again. |
| Refusals | The leader tells the gateways who is restricted, and they log out a session that keeps sending. | A rule inside the engine, since every answer of a matcher is stored. Unstored rejects were built, but a resend gap-fills them, so a request could lose its only response. |

At first the smallest running member always decided. The simulation's full-disk fault showed what that means: one disk
that something else fills would make the venue refuse every order, although a minority failure must not. A member that
is over its budget or down then counted as 80% used while a majority was healthy. That still refused every order of a
session with half of the reports, however few there were, and logged it out as a flood. Such a member then counted with the
largest budget that it had before, up to 80%. That left a gap: a follower at 96% was not yet "failed", and refused every order.

All of these special cases are gone. The leader sorts the running members by used fraction, and takes that of the last one
that a majority needs. The price is that a small minority now fills its disk and stops. The tests that gave one follower a
small disk now give it to two.

Three real matchers with a disk budget of 400 MiB peaked at 419 MiB while the estimate said 349. It had left out the log's
spare and partly used segments, and now counts five.

## What remains

- Freed records serve only their own table, and pages are never returned. Allocated memory above the host's share counts
  four times, which keeps it below 125% of that share.
- Drop copies count their copies, so a firm with a drop copy is restricted at 80% instead of 72%.
