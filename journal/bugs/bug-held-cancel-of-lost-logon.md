# A forced recovery dropped a held cancel whose copy had survived

**Found by** a model that tested replication and recovery.

**Symptom.** The cancel had no outcome and its order stayed open, if the broker's last Logon was among the lost entries.

**Cause.** The matchers took a copy with an unknown Logon for settled.

**Fix.** The recovery notes for each session the epochs that it may have lost. A request of one is applied once, as an
overtaken request.

**Tests.** `LostLogonScenarioTest`.

**Cost.** The state region `held-requests.lost-epochs`. From cluster version 4.
