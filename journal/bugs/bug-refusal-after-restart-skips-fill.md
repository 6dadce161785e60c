# After a gateway's restart, a refused Logon lost a later fill

Found by a model that tested stock FIX engines.

**How it showed.** A gateway was killed and restarted. 15 s later an order got three fills. QuickFIX C++ then sent a too-low Logon,
[counted its Logout](bug-counted-logout-skips-report.md), and never got the first fill.

**Cause.** Until its next Logon, an orphaned session counted every report as possibly sent, and numbered it before the Logout.

**Fix.** The gateway's registration notes each open session's next report index. The old process cannot have sent the reports from there on, so they follow the
Logout, as on a closed session. None repeats.

**What remains.** The reports from before the restart still precede the Logout. Noting the index when the gateway is declared lost was rejected: a gateway that was only
paused can send a later report and crash before its next commit, and the Logout would then reuse that number.

**Test.** `CountedLogoutScenarioTest.repeatsTheFillsAfterARefusalThatFollowsARestart` and `repeatsTheFillsAfterARefusalThatPrecedesARestart`, which were
expected to fail at the primary. `deliversTheFillsFromBeforeARestartAfterARefusal` is expected to fail there.

**Cost.** A new region from cluster version 4.
