# Test changes for market data

| test | before | after | why it is allowed | commit |
| --- | --- | --- | --- | --- |
| `SeededBugTest` | Plants a bug for each violation kind, except those of the controls. | Also omits the five new kinds of market data, because its mock venue has no feed. | No earlier case is changed. `FeedCheckerTest` and `FeedVerifierTest` plant wrong books, trades, bytes and messages. Nothing plants `FEED_TIMED_OUT`. | Subscribe to both feeds in a load run, and compare them with the reports |

## The wait for the subscribers after a learner's power loss

| | |
| --- | --- |
| Test | `SimulatedLearners.waitUntilSubscribed`, in every seed with learners |
| Before | The brokers logged out as soon as every subscriber counted as subscribed. |
| After | They also wait until the subscribers' silence timeout has passed since the last fault of a learner. No check has changed. |
| Why | In seed 9000000605 a subscriber still counted as subscribed to a learner that had lost power. It then took a snapshot, and so missed the cancel-on-disconnect of the final Logouts, of which the brokers get no report either. The feed was right. |
| Allowed by | "One that is new, or too far behind, fetches a snapshot" |
| Commit | Resume a learner's download at its source's next snapshot |

## The operator's second look at the recovery gate

| | |
| --- | --- |
| Test | `FaultSchedule.run` of the module `consensus` |
| Before | After the last fault, the operator waited up to 2 s, and confirmed each disk whose matcher advised it. |
| After | The operator does that twice. A cluster that recovers by itself is not delayed, and one that does not gets 2 s more. |
| Why | In seed 347 of `LearnerLogTest`, two matchers lost power within 1 ms, and had no link 2 s later; the handshake timeout is 3 s. So one of them did not yet advise `confirm-disks`, was never confirmed, and the run stalled. No learner was involved. |
| Allowed by | docs/guarantees.md and docs/known-issues.md: a restarted bare majority beside an empty disk waits for `confirm-disks`. |
| Commit | Repeat the simulated operator's confirmation of the disks |
