# Two tests that passed only on their seed's draws

A model made these changes, after a longer `Status` and further engine tasks had shifted the random draws.

| test | why it was wrong | before | after |
| --- | --- | --- | --- |
| `HandoverRuleTest.replacesLeaderWhoseDelayRisesWithoutAGap` | The delay at the transfer is random. Of 60 runs, 3 take 15 ms on release 0.3.0 and 9 do now; none takes more. | One seed: 8 to 14 ms, one election, for the majority's delay | Ten seeds: each from 8 to 15 ms with one such election, and a mean of at most 14 |
| `SimulatedFeedTest.subscriberContinuesAtAnotherLearnerWithoutGapOrRepeat`, `DISCONNECTED` | The simulated kernel closes a killed process's sockets after up to 200 ms. The subscriber cannot notice earlier. | Within 50 ms of the kill | The sockets close at the kill, and the subscriber notices within 5 ms |
