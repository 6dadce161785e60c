# Bug 183: a burst moved the leadership without a fault

**Found by:** Models that tested the main job and overloads. A simulated burst of status requests then repeated it.

**Symptom:** At the start of a load, the leader handed over because "its state machine lags", and orders waited while its successor applied the same backlog.

**Cause:** A saturated leader is protected from 85% of utilization, whose moving average needs 76 ms to get there. The apply delay passes the margin after about 20 ms:
the simulated leader handed over at 61%, to a follower at 58%. In a longer burst it handed over at the largest margin to a follower that was saturated too.

**Fix:** An engine that has been busy throughout about 10 ms reports that at once. While both engines are saturated, the leader's apply delay does not count.
A hung engine has no utilization, and the followers of one that waits for a repair are idle, so both are still replaced.

**Open:** Leaders still change when every matcher's network is saturated, which `OverloadScenarioTest` shows. Transfers before a snapshot are intended.
An election overtakes a requested transfer if the target stalls for over twice the failure timeout, as in the sync of its vote. The voters cannot tell that from a hung disk, and nothing commits
while they wait, so this stays. The term of that transfer has no leader, as `history failovers` says, and `transfer-leader` asks again.
`ElectionTest.electsAnotherMemberIfTheTargetOfATransferStoresItsVoteLate` shows it.

**Test:** `StatusBurstScenarioTest.keepsTheLeaderThroughABurstAtAnIdleVenue`.

**Cost:** A leader whose engine alone is slow stays for up to 200 ms after its follower's last burst.
