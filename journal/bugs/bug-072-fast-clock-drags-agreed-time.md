# One fast clock moved the time of a bare majority

Found by a model that tested consensus and storage.

**How it showed.** With one of three matchers down and one clock 8.3% fast, TransactTime gained 83 ms a second, and the day
closed 6.6 s early.

**Cause.** A silent member counted with the latest of all agreed times and the log's last timestamp. Both followed the fast
clock, which so voted twice.

**Fix.** It counts with the lower median agreed time of the members whose clocks still match theirs. A clock that was already
wrong is thereby ignored in either direction. If a drift begins only after the third matcher has gone, a slow clock and a
fast one look the same to both members; the slower is taken, so no order expires early.
The first version took the minimum, and a model that checked its record of requests found that one slow clock then outvoted two right ones.
It also found that a pause of 4 s made the right member adopt the wrong one's time; a member now stays matched over a pause.
A model that tested the operator's tools then found the same after a restart of the right member: TransactTime gained 80 ms a second.
If only wrong clocks have carried the agreed time forward, the nearest clock of a restarted member now replaces it.
The difference must be within an eighth of the time since that member's last entry. Without that bound, seeds 92 and 480 followed a clock that was days ahead.

**Test.** `LogTimeTest.ignoresClockThatBecomesFastInBareMajority`. `ignoresDriftingClockInBareMajority` and
`ignoresOneClockThatBecomesSlowBesideSeveralRightOnes` guard the slow direction. `ignoresFastMonotonicClockAfterPauseOfTheOnlyRightOne` and
`ignoresFastMonotonicClockAfterRestartOfAllOthers` fail without the two later fixes; they need a monotonic clock that drifts too.

**An empty disk.** Such a member has no last entry, so it adopted the fast time. After a forced recovery of those two, timestamps were
719 ms ahead. It now takes the earlier of that time and the nearest restarted clock (`ignoresFastMonotonicClockAfterForcedRecoveryWithEmptyDisk`).
If its own clock is behind as well, a majority is wrong, and the time follows the slow clock.

**Cost.** With two of three matchers, a clock that begins to run slow now delays the time, and so does a lasting message delay above
100 ms.
