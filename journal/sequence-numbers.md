# Sequence numbers and the gateway journal

## Problem

The gateway owns MsgSeqNum, because heartbeats must flow without a leader, yet the numbering must survive the gateway's
crash, the loss of its disk and a move to another gateway. The starting design had the gateway fsync a record before
every local message *and* commit it to the log while a leader answers.

## Options

| option | cost | verdict |
| --- | --- | --- |
| fsync and commit every record | With HeartBtInt=1 and 4,000 sessions, up to 4,000 records/s cause group commits on 12 more files. On one shared disk an fdatasync took 145 µs alone and 296 µs with five writers, so each further writer is paid for by every order. | Rejected. |
| Commit only; use the journal when the commit is 200 ms late | No gateway fsync for messages while a leader answers. Needs another way to recognise an old disk. | Chosen. |
| Never journal; skip the lease after every crash | No disk at all, but no exact restart, and a held cancel dies with the process. | Rejected. |

A record that is committed needs no second copy: the cluster's is the one that every recovery path reads. The fsync only
ever mattered for records that were sent without a commit.

An old disk is recognised by the journal mark: a counter that the gateway fsyncs and then commits, four times a second.
The starting design compared records instead, which misses an old disk whenever the session in question had no local
message since the copy was made, as is normal for a busy session.

## Other changes to the starting design

- **Resends are resolved by the matchers.** The first sketch kept each session's numbering in the gateway, which would
  have had to load it at every Logon. With the runs in replicated state, a Logon is O(1) and the gateway holds no history.
- **A closing record.** A session that ended cleanly continues exactly at any gateway, so draining a gateway uses no
  lease and repeats no report.
- **Held requests travel in the record stream.** A separate queue for held cancels needed its own ordering against
  records and its own spill to disk. Walking through a crash also showed that cancels are not enough: a replayed cancel
  raises the inbound number past an earlier in-doubt order, which then has a pending notice and never an outcome. So every
  request that gets a notice is copied into the stream.
- **The lease is 2²², not 2²⁰.** The busiest session sends about 5% of the peak, or 4.5 million requests in ten minutes,
  of which each gets a local response. A larger lease would use up a 32-bit MsgSeqNum in fewer than 500 takeovers.
- **A request stays queued until its report arrives**, not until its commit. If the majority is lost between the commit
  and the delivery, the broker still gets a response in time.
- **A stale Logon cannot take a session back.** A paused gateway that wakes up finds Logons in its accept backlog that
  their brokers gave up long ago. The state machine refuses a Logon that is older than the open connection.
  That first rule let a stale Logon with 141=Y reset a session that had logged on elsewhere and closed again. An older
  reset is now refused in every state. The cost: a broker whose clock steps back cannot reset until the clock has passed
  its newest Logon's SendingTime, which is at most twice the SendingTime tolerance.

## What no mark can detect

A disk image taken during an outage, or in the 250 ms before it, and restored after the gateway sent more in that same
outage, looks current. Treating every journal that ends inside an outage as suspect would close this, at the price of
exact numbering after every crash during an outage, which is the far likelier event. The limit is in
`docs/guarantees.md`.

## Moves between running gateways

Each Logon at another gateway skipped a lease unless the closing record was committed first, so 512 quick moves used up
31 bits.

| option | verdict |
| --- | --- |
| A small lease that grows on demand | It cannot grow without a majority, which is when it is needed. |
| The new gateway asks the old one directly | A stale Logon would disconnect a live session before the state machine refuses it. |
| The Logon commits a request for a handover, and is submitted again | Chosen. It adds one commit to a takeover from a dead gateway, which the leader reports as unreachable at once. |

## Refused Logons

A refused Logon used to start an epoch, so that its Logout had a number. That took over a live session, fired
cancel-on-disconnect and could skip a lease. A Logout that takes no number would be simplest, but an engine counts one that
is in sequence, and would then skip the report that gets the same number. So the Logout takes a number when the session
would continue exactly, and nothing else changes.

## A journal that cannot be written

| option | verdict |
| --- | --- |
| Stop the gateway | The old behaviour. It drops every session, although a majority makes the disk unnecessary. |
| Preallocate the journal | Ten minutes need gigabytes on each gateway, and it does not help after EIO. |
| Hold local messages until the majority is back | Heartbeats stop, so brokers disconnect. It remains for a disk that fails altogether during an outage. |
| Make the disk look lost, and release from memory | Chosen. Overwriting the mark needs no space, and a committed mark above the disk's needs no disk. |

## Pending status of fills

Only the gateway knows that a notice preceded a fill. Storing the changed fill as a local message needed no new state, but
hid its report index from the tracking of delivery, and a close could reclaim it undelivered. The status is now a byte of the
fill's run. It is known only on the connection that got the notice.
