# Leader placement outside the safety code

## Problem

The rules for who should lead were longer than the election and replication code, and shared the mutable fields of `Replica` and `Peer` with it.
Work on sites and on false elections will change those rules, and must not be able to break a vote or a commit.

## Decision

| part | package | is |
| --- | --- | --- |
| `ReplicaView`, `MemberView`, `LatencyEstimate`, `LeadershipTiming` | `leadership` | The inputs: interfaces with getters only, which `raft` implements |
| `LeadershipOutput` | `leadership` | The two outputs, `setSuccessor` and `startTransfer`, which `Leader` implements |
| `LeadershipPolicy` | `leadership` | The only public class. It joins `LatencyComparator`, `Hysteresis`, `SuccessorSelector` and `SnapshotTurns`. |
| `LatencyMonitor`, `FailureDetector`, `DiskMonitor` | `raft` | Measurements. The election's timeouts, the log clock and the recovery gate use them too. |

`Leader` no longer knows the policy. `Election` still asks it two questions, whether the leader is too slow and whether this replica is competitive.
Both only decide when to start a pre-vote or a campaign. `ArchitectureTest` holds the direction.

| option | why not |
| --- | --- |
| An immutable record of all inputs in each iteration | It allocates on a loop that spins. |
| Returning a decision from one call in each iteration | The snapshot's transfer is decided later in the iteration than the others, so the order of messages would change, and equal behaviour could not be shown. |

## Evidence

Seeds 10,000,000 to 10,000,299 give the same value in each of about 200 counters before and after the move, among them 304 replaced leaders.

Earlier entries use the former names: `HandoverPolicy` is `LatencyComparator`, `HandoverMargin` is `Hysteresis`, `Cost` is `LatencyEstimate`,
and `CostMonitor` is `LatencyMonitor`. Log messages and metrics keep their words.
