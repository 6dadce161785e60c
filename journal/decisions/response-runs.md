# Runs of responses

## Problem

Each reject and pending notice was a `SequenceRecord` of its own. It was journaled, replicated, applied and stored, and so cost
the matchers about as much as an order. Any backlog then made more of itself.

## The record

| option | verdict |
| --- | --- |
| A new record with the fields of a reject | In an outage, a quarter of the responses are notices. They would end a run after three rejects. |
| A `SequenceRecord` whose body is a block of both kinds | Chosen. Journal replay, fenced epochs, resets and delivery keep one path, and only learn a count. |
| Zstandard for the block | Not built. A block is short, its length must be known before a message is added, and each call costs microseconds. |
| The difference from the previous message, byte by byte | Chosen. It needs no schema to read, so a resend is exact for every version, and a new field needs no change. |
| Merging records when a backlog is transmitted | Not built. A crash in the middle would replay records that overlap the committed ones. |

## The length of a run

At 150,000 requests/s on 4,000 sessions, the 40 ms between two journal writes give runs of under 4 by calculation, and 200 ms give 10.
So without a leader, a due request takes along those that are due within 200 ms. The first response of an outage is no earlier than before.
At first that applied at any rate. In a quiet venue it only delayed the responses, so that brokers cancelled more orders that were about to be refused. It now
applies from 1,000 responses/s at a gateway.

Under overload a session alternates about three refusals with one cancel, and a run must commit before the session's next request.
Refusing at the head of the queue would give runs of three. The gateway therefore refuses a whole stretch of the queue, and then transmits the cancels in it.

Such a run cannot settle its inbound numbers, because an earlier request has no outcome yet. The first version left it at that. After a crash the broker resent
the whole range, and each refused order also got 150=8, which used up its ClOrdID (seeds 35000000002 and 35000000009). The record now has a bitmap of the refused
numbers, which joins that of the requests that held copies have answered.

## A refused replace under overload

Its ClOrdID must join the order's chain before the reject leaves, while earlier requests are still in flight or queued.

| option | verdict |
| --- | --- |
| A held request, as in an outage | It raises the inbound number. A replay of the journal would then drop an earlier cancel that was held after it. |
| A marked request in its turn | It uses up its inbound number. A crash between it and the run leaves it without a response; in the other order, without a link. |
| A held request without a position, ahead of the run | Chosen. It is applied whenever it arrives, and a repeat finds its ClOrdID in use. |

It overtakes the kept requests, so a replace that shares a ClOrdID with one of them is kept too. The gateway's own order table learns of it
only when all earlier requests have left the queue, because it may name one of them.

## What it gains

One run of `holdfast bench refusal-cost --duration 20` with five matchers on one 32-core machine, at about 2% of steal time. The figures are for each request or refusal. The CPU time is
that of the least busy matcher's whole process, so it includes snapshots and compilation. A run of 1 is what every refusal was before.

| | CPU, ns | elapsed, ns | report store, bytes | log, bytes |
| --- | --- | --- | --- | --- |
| A request of the usual mix | 5,130 | 3,132 | 189 | 110 |
| A refused order, run of 1 | 4,017 | 3,291 | 158 | 180 |
| Run of 10 | 797 | 569 | 38 | 40 |
| Run of 40 | 580 | 490 | 29 | 28 |
| Run of 10, a fifth of them replaces | 1,700 | 861 | 44 | 77 |

The bitmap of refused numbers came later, and adds 16 bytes to each record in the log. Leaving out the masks of unchanged words took the last row's store from 48 to 44 bytes.

The target of a tenth of the CPU time is missed. A refused replace costs about as much as a request, because its ClOrdID is inserted, linked to its order and written to every snapshot.
A block that named its own session and number would save its `NumberedRun`, 3 to 6 bytes a refusal in a run of 10. That was not built.
