# Test changes for sites and isolation

Model-made. The sentence of the interface that allows the first four: "Sessions stay logged on, during the outage and the recovery from it,
unless their gateway is isolated", with "Without sites, each node is its own site" and "a timeout of 0 turns isolation off".

| test | before | after | commit subject |
| --- | --- | --- | --- |
| `HeldCopyScenarioTest`, `CopyHolderScenarioTest`, `OverdueCancelScenarioTest`, the subclasses of `RestingOrderScenario`, and the users of `LimitedVenue` | Default gateway settings. Some of their tests keep a broker at a gateway that reaches no other node for more than 5 s, to build up held cancels or refusals there. | `isolation_timeout_ms = 0` in the shared cluster plan. Steps and assertions are unchanged. | Isolate a gateway that is cut off, and let systemd kill a hung one |
| `SequenceRepairScenarioTest.numbersATakeoverAboveAnOutage...` | The same, for 6 s | The same, for this test only | The same |
| `GatewayLossScenarioTest.doesNotFireAfterEveryLinkWasDown` | Every link is down for 10 s, and the session stays logged on. | The same, for this test only. By default the session is now logged out, which rightly fires cancel-on-disconnect. | The same |
| `InjectedGatewayFaults.mayEndConnection` | A partition excuses no lost connection. | It does if the gateway had been without a leader for the isolation timeout, and had an injected link fault or the session's other gateway was faulty. An outage alone still excuses none. | The same |
| `FencingScenarioTest`, `ReplacementSchedule` | Replacements have the generations 1, 2, 3. | 2, 4, 6, because an odd one now marks a retirement. No check changes. | Add retire-site |
