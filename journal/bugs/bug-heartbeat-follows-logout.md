# The Heartbeat for a refused Logon followed the venue's Logout

Found by a model that tested [the numbering of refusals at the backup](bug-refusal-at-backup-skips-lease.md), which introduced it.

**How it showed.** A Logon was refused at the backup between the primary's Logout and its close. The primary's connection got a Heartbeat after the Logout.

**Cause.** The decline of a handover sent its Heartbeat in any state of the session.

**Fix.** After its Logout, the gateway records the number and writes nothing. The matchers get the same records as before.

Three designs were rejected by reading. If both Logouts share a number, an engine that counts both finds the next reply too low. If the decline waits for the close,
the refusal can time out and skip a lease. If it closes the connection, a refused Logon drops the requests that cross the Logout of a drain.

**Test.** `RefusedLogonScenarioTest.sendsNoHeartbeatForARefusalAfterTheLogoutOfTheLiveConnection`.

**Cost.** The engine that was logged out has a gap of one at its next Logon, as after any refusal of another engine in a closed session.
