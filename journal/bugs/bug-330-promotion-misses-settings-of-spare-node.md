# Bug 330: a promotion did not notice a spare node that ran with other settings

**Found by:** a model that fixed [bug 165](bug-165-promotion-reverts-settings.md), as its remainder.

**Symptom:** The operator edits `standby/cluster.toml` on the promoting host, and forgets a spare host. The drill and the promotion exit with 0, and that
node serves with the earlier retention, close time or regulatory tags.

**Cause:** The command compared only the file on its own host.

**Fix:** Every node answers `QuerySettings` with the `VenueSettings` that it has started with. A drill and a promotion compare those of the spare matchers
before the forced recovery, and wipe them after a difference. A promotion compares every running node's again after the gateways have started. It then exits with 1, and can be repeated.

**Limits:** A drill starts no gateway, and a gateway with other settings serves until it is restarted. A spare node of release 0.4.0 is not asked.

**Test:** `StandbyTest.promotesLearnerWithDamagedOldDayInsideItsDataDirectory`.

**Cost:** One operator message, which only a node of this release gets.
