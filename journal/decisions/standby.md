# Promoting a standby

## Problem

Recovering in another region from a backup took 23 actions, and gave no list of what was lost. A learner there is less than a second behind.

## From a learner to a cluster

No option was built but the last.

| option | outcome |
| --- | --- |
| Rewrite the learner's identity, and start a matcher on its directory | No copy for the first matcher, but the others must still download the state before the first commit. It destroys the only surviving copy if it goes wrong, and a drill cannot do it. |
| Spare matchers run all the time, and download from the learner on a command | Each needs keys of two clusters, and a second way into an empty directory. |
| Every spare matcher is a learner until the promotion | No copy at all, so the time would not grow with the state. It triples the traffic between the regions. It is the next step if the copy takes too long. |
| **A backup of the learner, its restore, and a forced recovery** | Chosen. All three exist and verify what they copy, the learner stays as it is, and the drill is the same code. It copies the state twice on one host, and once more to each other matcher. |

A backup needs the archive, so learners now write and fetch one as matchers do. They announce no progress, so they count in no majority.

## Sequence numbers

A forced recovery lets MsgSeqNums go back, because brokers reset. One that does not reset would get numbers of lost messages again. The
promotion therefore commits the existing `SetSequenceNumbers` for each session before any gateway starts. A flag in `RecordDataLoss` would be
atomic, but is a new rule in the engine. Instead the file `last-reports.csv.unfinished` makes a repeated command continue, if `promotion.index` still equals the learner's last entry.

## The boundary

It is read from the restored matcher before the forced recovery, because that fires cancel-on-disconnect, whose reports no broker has seen.

## The drill

It starts no gateway. A broker's engine may list the spare address as its last resort, and would then have cancels confirmed by the copy
while its orders trade at the venue. So the drill does not prove the spare gateways or their ports.

## One measurement

On a busy shared machine, with three matchers on each side, 300,000 resting orders, a state of 140 MB and 3,000 requests/s:

| figure | value |
| --- | --- |
| The learner's lag, six samples | 15 to 49 ms |
| A drill under load | 12 s |
| From the kill of the whole venue to gateways that accept Logons | 16 s |
| From the last entry that survived to the kill | Under 10 ms |

The learner was on the same machine. `benchmarks/standby.sh` puts it and the spare nodes in a second network namespace, with a round trip of 20 ms.
On the same busy machine, with 400 sessions, 300,000 resting orders and 10,000 requests/s:

| figure | value |
| --- | --- |
| The learner's lag, 100 samples in each of two runs | Median 38 and 40 ms, maximum 115 and 64 ms |
| From the last entry that survived to the loss of the link | About 10 ms |
| From the loss to a confirmed cancel at a spare gateway | 13.2 s |
| Sessions with a boundary | All 401 |

The first run's promotion failed through a fault of the script, which removed the standby's address. A day's state is not measured.
