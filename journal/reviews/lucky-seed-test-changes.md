# Two tests that passed only on their seed's draws

A model made these changes, after a longer `Status` and further engine tasks had shifted the random draws.

| test | why it was wrong | before | after |
| --- | --- | --- | --- |
| `HandoverRuleTest.replacesLeaderWhoseDelayRisesWithoutAGap` | The delay at the transfer is random. Of 60 runs, 3 take 15 ms on release 0.3.0 and 9 do now; none takes more. | One seed: 8 to 14 ms, one election, for the majority's delay | Ten seeds: each from 8 to 15 ms with one such election, and a mean of at most 14 |
| `SimulatedFeedTest.subscriberContinuesAtAnotherLearnerWithoutGapOrRepeat`, `DISCONNECTED` | The simulated kernel closes a killed process's sockets after up to 200 ms. The subscriber cannot notice earlier. | Within 50 ms of the kill | The sockets close at the kill, and the subscriber notices within 5 ms |

## Review

A model that did not write the changes made this review, by reading the code.

**`SimulatedFeedTest`: the old test was wrong, and the new one is as strict.** The simulator draws the close delay
from 0 to 200 ms, so the 50 ms limit tested that draw. The new limit of 5 ms measures only the subscriber's reaction.
The assertions on the failure type, snapshots and messages are unchanged. This case no longer covers a delayed close;
the `TIMEOUT` case still covers a silent peer.

**`HandoverRuleTest`: the old test was wrong if the reported counts hold, but the new one is not fully as strict.**
A limit that release 0.3.0 exceeds in 3 of 60 runs is no invariant, and a search of the docs found no promise of 14 ms.
Ten seeds check the lower limit, the election count and the transfer reason more strictly. Two checks are weaker:

- The term is now read from the new leader. The old test read it from the former leader, and so also checked that
  this member learns the new term. Restore `assertThat(cluster.getLog(leader).getTerm()).isEqualTo(term + 1)`.
- The limit per run rose from 14 to 15 ms. The limit on the mean compensates only in part: five runs at 15 ms and five
  at 13 ms pass. The rise from 3 to 9 of 60 runs at 15 ms may be chance (Fisher's exact test, two-sided, p about 0.13),
  but a small regression is not excluded. Compare both versions on more seeds, and derive the limit on the mean from
  release 0.3.0.

Not checked: no test was run, the counts of 60 runs were not reproduced, the claim that only shifted random draws
caused the failures was not verified, and neither test was tried against a deliberately introduced defect.

The check of the former leader's term has since been restored. The limit of 15 ms for a single run stays, because release 0.3.0 reaches it too. No larger comparison was run.
