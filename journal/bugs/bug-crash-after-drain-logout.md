# A gateway crash after a drain's Logout fired cancel-on-disconnect at once

Found by a model that made the simulation's checks strict, and by seed 22001077 at 10c13c26.

**How it showed.** A broker got the Logout of a drain, and the gateway was killed before the broker's answer. The broker logged on at its
backup at once, and its day order had been cancelled.

**Cause.** Only the record that closes the connection carried the reconnect timeout.

**Fix.** The Logout's own record carries it too, and from cluster version 4 starts the timeout. A Logout no longer
[leaves without a majority](bug-drain-logout-precedes-its-timeout.md).

**Test.** `DrainCrashScenarioTest`.

**Cost.** If the gateway dies between that record's commit and the write of the Logout, the cancel waits although the broker saw no Logout.
