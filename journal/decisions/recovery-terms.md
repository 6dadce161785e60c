# The terms of a forced recovery, and two sides that fence each other

## Problem

A forced recovery starts a second history. It had the terms of the lost one, or 1,000 more, which a second recovery from the same copy
had too. Matchers and learners compare only term and index, so they mistook one history for the other
([158](../bugs/bug-158-recovery-beside-leader-fences-nobody.md), [163](../bugs/bug-163-learner-misses-forced-recovery.md)).

## How a history is recognized

| option | outcome |
| --- | --- |
| Fence learners by the recovery generation, as matchers are | Every learner would stop, also one that lost nothing. A learner of 0.4.0 never marks itself as a survivor, so one that had followed a recovery would stop after its upgrade. |
| Keep each recovery's last entry in the state | Exact, but it needs cluster version 6 in the surviving log, and a download before the decision. |
| The matchers derive the term from the recovery generation | The generation is raised only by the fence, which must follow the leader's check for gateways. An upgrade after an earlier recovery would move the term too. |
| The command sends a term: its time in microseconds | Chosen. No stored format changes. Only a forced recovery moves the term by over a million, so a learner sees from its own stored term whether it has missed one. |

A leader cannot change its term, so it steps down to the new one, and the command asks its successor to record the loss. Only the leader
knows whether it reaches a gateway, so on that path the fence is last. Without a leader it is first, after all checks.

Old disks that elect by themselves still reuse terms until the command runs. A learner notices that at the step, if its log is longer, and otherwise at the next checksum.

## Two sides that fence each other

A forced recovery from a retired site's disks gives two sides whose generations exclude each other. The generations are the same whether the
venue trades on and the retired site was wrong, or the venue is lost and that site is its last copy
([160](../bugs/bug-160-fenced-peer-is-believed.md)).

| option | outcome |
| --- | --- |
| Each believes the other | As in 0.4.0: both stop. |
| The later command wins | A retired site stops the venue. |
| The retirement wins | One returning disk stops a recovered venue. |
| Neither stops | Tried first. The venue is safe, but the retired site goes on leading. |
| Only a quorum stops a matcher | Chosen. A quorum that has retired it does so at once. A quorum of a recovery does so only if the matcher has met none of its own side. |

So a whole majority that returns after a recovery from retired disks stops the recovered side. Both are then complete clusters, and nothing
on them tells which one the brokers use. The message asks to keep the directory.
