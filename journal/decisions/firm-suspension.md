# Suspending a firm whose refusals would fill a storage budget

## Problem

Every answer must be resendable, a restricted firm can send any number of requests, and the disk is finite. Release 0.3.0 left answers unstored
([bug 114](../bugs/bug-114-unstored-answers.md)). The interface now allows the other way out: cancel the firm's orders and log it out. That is drastic,
so ordinary flow must not reach it while the disk has room. Yet one flooding firm must still not restrict all others.

## When

The options were compared by calculation, for 16 GB, 150,000 requests/s, 2 million resting orders, and a firm with a third of the flow.
A run of release 0.3.0 at an eighth of that size gave the cost: 375 bytes of usage per request.

| option | ordinary flow, from the first restriction to the first Logout | one flooding firm |
| --- | --- | --- |
| A fixed count of refusals, such as the former 10,000 | 0.3 s | Stops at 72% |
| Every restricted firm at 95% of usage | 11 s, because the usage rises three times as fast once the reserve counts | Restricts all firms |
| Refusals exceed twice the room below 95% of usage | 10 s | Stops at 87% |
| Refusals exceed twice the room below 98% of the required size | About 60 s | Restricts all firms |
| **The last rule, and the one before it only for a firm that causes three quarters of the growth** | About 60 s | Stops at 87% |

Two firms that flood together look like ordinary flow. They restrict all firms before they are suspended. A threshold of 45% would catch them, but would
also log out the largest broker of a small venue, and a wrong suspension costs more than a restriction.

The required size leaves out the reserve for the longest fields and the open day's archive. From 95% of usage no order can sweep the book, the
cancels of a suspension have no fields of their own, and the archive waits for space.

## The reserves

In that run, firms were restricted with 1,143 of 2,000 MiB in the data directory, during a snapshot.

| part of the usage | MB |
| --- | --- |
| Reports | 700 |
| Two images, the log and the cancels of the resting orders | 720 |
| The open day's archive | 230 |
| The counted part of the reserve of 330 MB for the longest fields | 260 |

The last two are both unlikely to be needed in full, and are needed at different times, so they now share one reserve: the larger of the two.
Dropping the orders' reserve was rejected, because one [sweep](../bugs/bug-sweep-fills-the-disks.md) could then stop every matcher. The images and the log
are real peaks, which shrink only when finished orders leave the state.

## How

| question | choice | rejected |
| --- | --- | --- |
| Who counts | Every matcher, outside the replicated state. A restart gives a firm two thirds of the remaining room again, which converges. | A replicated counter makes each estimate a replay rule for ever. A gateway sees only its part of a firm. |
| Who cancels | The gateway cancels a session's orders, with a `SuspendSession` record after its last response. It is journaled before the Logout leaves, in an outage too. The leader cancels those of the sessions that no gateway serves, with `ConfirmSuspension`, from which the followers also learn of the suspension. | A command of the leader alone could be lost with it after the Logout, and could precede orders that are still queued. A gateway's record alone can arrive long after the suspension. |
| An outage | Each gateway gets a share of the room, half of it by its sessions' reports. | Equal shares give the gateway of a session with 11% of the flow 8% of the room for 19% of the flow. |
| A Logon during the suspension | It lasts until its first application message, which is discarded. A loop of Logons stores nothing. | An allowance for each Logon is unbounded. Refusing the Logon prevents the resend. |
| Requests before the Logout | They are read and discarded, so that a ResendRequest behind them is served. | Leaving them unread starves an engine that resends its own requests first. |

## What failed

- The first `SuspendFirm` had no epoch. A model that tested a partitioned gateway showed it cancelling orders that the session had entered after moving to its backup.
  A later Logon now voids the record. That left the orders of the firm's other sessions, so a gateway's record now covers only its own session, and suspends
  no firm at the matchers. The followers' own counts were not enough for the next leader, because the flood stops just at the leader's threshold. Dating the record was rejected: a gateway that is cut off knows neither an OrderID nor a log time to compare.
- The first chunk of each region counted as used memory, and was divided among the firms. In a budget of 12 MiB, the regions that a suspension first touches
  took the usage from 94% to 99%. That overhead no longer counts.
