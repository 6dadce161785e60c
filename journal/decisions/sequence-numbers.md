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

This is the state before [outages were recorded](../bugs/bug-068-restored-gateway-image.md). It still holds for an image from just before that record.

A disk image taken during an outage, or in the 250 ms before it, and restored after the gateway sent more in that same
outage, looks current. The question was opened again after gateways got held copies on other nodes and a witness file.
A script ran three histories. In each, a session is logged on, all other nodes are killed, and 2 s later an image of the
gateway's disk is taken. The gateway later loses power, and all nodes start.

| after the image | the broker has received | all five disks at the start | Logon reply |
| --- | --- | --- | --- |
| The gateway sends nothing, and its disk stays | 34=1 | Reference | 34=2, right |
| It answers two TestRequests, and the image is restored | 34=1 to 3 | Equal hashes | 34=2, reused |
| The same with a full disk, as in seed 6200925 | 34=1 to 3 | Equal hashes | 34=2, reused |

The broker sent the same messages in all three, and the clocks agree. So whatever the venue does after the restore, it
also does after the ordinary crash. One behaviour would have to be right for both, and none is. Let R be a committed
report above the committed frontier, and N the first number above it:

- In an ordinary crash, the gateway may have sent R as N, since a report needs no record. With an intact disk, R must not
  repeat under a new number. So R keeps N.
- Before a restore, the gateway may have sent a heartbeat as N, and never received R. The broker will not ask for N again,
  and no committed report may be lost. So R needs a new number.

| option | why it fails |
| --- | --- |
| Skip the lease unless the disk is proven current | No disk can be proven current: to the other nodes, a power loss looks like a partition in which the gateway goes on sending. So every crash would repeat reports with 97=Y, which the interface allows only after a move, a lost disk or a reset. A 32-bit MsgSeqNum would last for 500 crashes. |
| Skip it only if the journal ends inside an outage | An image from just before the outage has an empty journal. A crash in an outage would still repeat reports. |
| Number the reports exactly, and then skip the lease | The Logon is high enough, but R is lost silently. Today the broker's engine at least refuses a Logon that is too low. |
| The witness file, or a second file with the mark | The image restores it too. |
| Send each mark to the nodes that store held copies | It exposes the image if one of them was reachable in the outage and is at the restart. A gateway that is cut off from all must still respond within 2 s, which is the script above. Not built. |
| Compare the journal's inode or change time | A volume snapshot keeps both. A `chown` or a move of an intact directory changes them. |
| Send nothing without a commit | Heartbeats and responses stop in every outage. |

Only the broker knows. One whose NextExpectedMsgSeqNum exceeds the reply's number is refused with a Logout, and an operator can set the number.
An emptied disk is always detected, so `docs/guarantees.md` says to empty a gateway's disk instead of restoring it.

## Undelivered local messages

A close reclaimed every notice and BusinessMessageReject of an expired day, because only reports had a delivery frontier.
In seed 7108165, with a retention of 0, a resend then gap-filled a status request's only outcome. With the default
retention, a broker that stays away for four days loses it too.

| option | verdict |
| --- | --- |
| Keep a local message until a later report is delivered | No new field, but a session without further reports would keep its rejects for ever. |
| Store it as a report | It would be repeated after a reset, where its RefSeqNum means another request. |
| A frontier of all written numbers | Each heartbeat would cause a second record. |
| A frontier of the stored local messages, `deliveredSeqNum` | Chosen. It costs 8 bytes in each record, and one watermark for each connection. |

The gateway does not know which numbers before its Logon reply are stored messages. So it reports no frontier until the
broker has responded and has then needed no resend for 5 s. The delay costs nothing, since only a close reads the frontier.
What a pass under cluster version 2 reclaimed stays reclaimed, although its runs may still be listed: the first later pass
records that position. Two cases of `ReclaimScenarioTest` got a gap fill before the change.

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
