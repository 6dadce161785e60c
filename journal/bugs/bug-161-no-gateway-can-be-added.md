# Bug 161: after the loss of the site with all gateways, each repair command needs another one first

- **Found by:** a model that tested sites, on real processes.
- **Symptom:** `retire-site` and `replace-matcher` asked for a gateway, and `add-gateway` timed out without writing the table or the key.
- **Cause:** A bare majority confirms a command only once a gateway has seen it.
- **Fix:** The leader confirms an addition at its commit, ahead of results that still wait. A stale disk can lose that entry, but `cluster.toml` and the gateway announce the addition too.
- **Test:** `GatewayMembershipScenarioTest.bareMajorityWithoutGatewaysConfirmsOnlyAnAddition`.
- **Cost:** None.
