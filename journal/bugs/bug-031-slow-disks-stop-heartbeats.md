# Slow disks stopped heartbeats

Found by a model that ran the venue at its full size.

**How it showed.** At peak, with a paused leader and fsyncs of up to 0.9 s, 209 brokers saw nothing for 2.4 s and
disconnected. With every fsync delayed by 0.9 s, sessions were silent for up to 4.5 s.

**Cause.** A Heartbeat leaves only once its MsgSeqNum is committed or journaled. The journal can take 200 ms, two fsyncs of
the write in progress and two of its own.

**Fix.** `KeepAliveSender` resends the last message with 43=Y once output has been held for HeartBtInt plus 0.75 s. That
takes no number, so it needs no disk. Rejected:

- Reserving numbers ahead. After a crash nobody knows which reports lay before and behind the unrecorded Heartbeats, so every
  restart would repeat reports.
- Trusting the page cache, or the peers' memory. A power loss would reuse numbers.
- Marking the journal as lost when it turns slow. That mark needs two slow fsyncs itself.
- SequenceReset without GapFillFlag for every broker. A broker with an open gap would skip reports.

The duplicates end after 6 s. A model that tested outages showed that without a bound they kept a broker on a gateway which had
lost its links and its disk, while its order traded.

QuickFIX C++ does not restart its timer for a duplicate, and still disconnected with fsyncs of 1.5 s. It does for a SequenceReset
without GapFillFlag. So a broker gets that instead, with the number that it expects, if it can have no gap: it has sent a
TestRequest after an interval of silence, has nothing undelivered, and is not between the chunks of a resend. Any message that
takes a new number needs a disk, so a longer stall, or one with a possible gap, still ends such a connection.

**Why no new Heartbeat can leave.** Let N be the next number, and R a committed report, while no disk of the venue completes a write. In one
run the gateway receives R and sends it as N. In another R is delayed, and it sends a Heartbeat as N. Then every node loses power. The
disks are equal and intact, and both brokers expect N + 1. The first run forbids a new number for R, because a report must not repeat at
the same gateway with its disk. The second requires one, or R is lost. So one of the two messages must wait for a disk, and for the
report that would put a second commit on every order's path. What may leave without a number is a duplicate, or a SequenceReset, which
makes an engine with a gap skip reports.

**Test.** `KeepAliveSenderTest`. Its `sendsNewHeartbeatsWhileNoRecordBecomesDurable` is expected to fail.

**Cost.** Each write to a socket copies its last message. Responses are still late while all disks are slow.
