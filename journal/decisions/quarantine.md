# Quarantine of a request that stops every replica

**Problem.** One exception in the engine stopped the venue at every restart. The log named neither the entry nor the session, and the only supported
remedy was the last backup. A logged decision cannot help, because it would follow the entry that fails, and no leader serves.

## A clean state, and somebody to answer `status`

| option | result |
| --- | --- |
| Exit, and wait before the entry at the next start | Needs a supervisor, which `holdfast local` is not. |
| Stay up, discard the state and load the snapshot | A stage lock may still be held, and no JVM can end a hung thread. |
| **Record the request, and `execv` the same command line** | One path for an exception and a hang. The process ID stays, so systemd and `local` notice nothing. |

The new process replays up to the entry and is *blocked* there. It still votes and acknowledges, so commits reach the matchers that have not yet failed, and a
replica with a corrected build can lead. It does not try the entry a second time first: that would double the time to trade again, because a replay
dominates it. A start by an operator does try it, which is how a corrected build resumes without any notion of a build's identity.

A hang is found by a thread that samples the engine every 100 ms. A sample counts if it falls inside a step of the same request, without a new ExecID or a wait
for the order history. That also covers a request that yields for ever. Counting samples keeps SIGSTOP from looking like a hang. The order's path pays
three stores and one load.

## Two phases

Sending the marker straight to the matchers is unsafe. The command could die after one of them has stored it; if that one is cut off while a corrected build
applies the request elsewhere, its return would rewrite history. So:

1. *Proposed:* each reachable replica fsyncs that it will not apply the entry. One that has begun it refuses. Proposals are never passed on.
2. *Decided:* once a majority has, and the evidence still holds, each stores the marker. Only markers are passed on.

A proposal ends with the marker, with its withdrawal by a command that finds a contradiction, or when a majority has applied the entry without a marker.

Markers travel on the log's own loop, first on each new link and at once on open ones. So whoever learns of the commit from a peer has that peer's markers, and a
majority that elects a leader has told it. The alternative, that no replica applies anything until it has heard a majority, would delay every start and stop a lone
survivor from replaying. A replica that nevertheless got ahead restarts. The state records each quarantine, so a snapshot without one is recognised.

## What brokers have received

Earlier requests replay unchanged, so only the failing request and later ones matter. Reports leave a matcher only between two steps of the engine, and a request
takes several steps only after it has visited 256 orders. Two independent proofs follow, and either suffices:

| proof | needs |
| --- | --- |
| Every matcher has failed at the same request, before a step with reports had ended, and in its first application of the entry. | All matchers that are not retired |
| No gateway has got an ExecID above the last one before the request. | All gateways, each with a process that registered before the entry |

ExecIDs rise along the log, so one number for each gateway covers every session. The witnessed commit index does not: it runs ahead of what is applied. With a
matcher and a gateway both absent, the command fails rather than guess.

The first version lacked both conditions on the processes. An independent test then restarted a venue on a build that threw in the *replay* of an acknowledged
order, and the command refused that order. A failure now counts as a first application only outside the recovery, or if the previous process left the record of
such a failure. That record is deleted durably before a retry's reports leave. A durable ExecID at the gateways would cover more cases, but they write nothing on the order's path.

One window remains. A matcher with another build that the operator cannot reach, but the other nodes can, could apply the entry and be elected between the second
check and the decision, which is one round trip and one fsync.

## Retries

The refusal takes a path of its own, which shares only the ClOrdID lookup and the report writer with the normal one. The halt alone would not stop a retry: cancels
are allowed during a halt, and a new order is validated only after its handling has begun. Refusing every cancel of the instrument was rejected, because brokers
must be able to leave a halted book.

## Tests

The product has no hook. `DefectAgent` is a Java agent that rewrites `ReportWriter` in real processes, and the seeds from 38,000,000,000 wrap the engine's listener by
reflection. Both throw after the state has changed.
