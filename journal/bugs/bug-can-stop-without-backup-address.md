# `can-stop` approves a drain whose sessions have no other address

**Found by:** A model that tested the operator's tools.

**Symptom:** One gateway of two died and was retired, and then another was added. `can-stop gateway-0` exited with 0, and after the drain no broker could log on.

**Cause:** The retirement had made the last gateway both addresses of every row in `brokers.csv`. `can-stop` took such a row for one that does not give the other gateway,
and then only required all others to accept Logons.

**Fix:** It exits with 4 if a logged-on session has this gateway as both addresses, and names `sessions move`, which rewrites the backup.

**Test:** `CanStopCommandTest.refusesGatewayThatIsBothAddressesOfLoggedOnSession`. The reproduction holds on real processes.

**Cost:** None.
