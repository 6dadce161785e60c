# A backward clock step uses up a session's status credit

**Found by** a model that traced seeds 7001416 and 185. It was not tried on real processes.

**Symptom.** After the log time stepped back by 30 s, a drop copy got 380=0 for every status request for 30 s. Mass status requests did too, also in 0.3.0.

**Cause.** `WorkCredits` stores the time at which a bucket is full again, so a step back looks like an overdraft. The gateway's own rate limit was suspected first, wrongly.

**Fix.** From cluster version 5, each charge stores its time, and a step back from it moves the bucket too. A cap on the overdraft needs no state,
but a drop copy's mass status of 2 million orders rightly overdraws by 200 s.

**Test.** `MassStatusTest.backwardClockStepCostsCreditOnlyBeforeVersion5`.
