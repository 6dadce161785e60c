# Bug 165: a promotion reverts settings and subscribers, and `apply-config` refuses the lost changes

**Found by:** a model that tested recovery and the standby on real processes, and one that tested the feeds.

**Symptom:** After a promotion, the first close reclaimed reports that the venue retained for a week, reports lacked a regulatory tag, and a revoked subscriber logged in.
`apply-config` refused a rekey and a halt that the learner had not received.

**Cause:** The standby's files are copies from the time of `init-standby`. The promotion compared two settings, refreshed `subscribers.csv` only on its own host, and left out the
two files that say how current the CSV files are.

**Fix:**

- `StandbySettings` compares every setting that brokers can observe, and names each difference. Editing the file instead would not reach the spare hosts.
- The promotion sends the subscribers to each spare learner, with the new request `ReplaceSubscribers`. A learner's configuration may be read-only, so it keeps them in its data directory until its own file is newer.
- `definitions.revision`, `definitions.restrictions`, retired gateways and `metrics_bind_host` are copied too. The skipped MsgSeqNums follow a large `sequence_lease`.

**Rejected:** Subscribers in the log, which would change how every venue manages them.

**Fixed later:** [An edit that has not been copied to another spare host](bug-330-promotion-misses-settings-of-spare-node.md).

**Test:** `StandbyFilesTest`, `SubscribersFileTest.theSubscribersOfAPromotionApplyUntilTheFileIsNewer` and `StandbyTest`.

**Cost:** One more request. The command waits for each spare learner's start, up to 30 s for a dead one, and then 2.5 s for its reload, while the gateways already serve.
