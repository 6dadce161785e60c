# After `add-gateway`, held cancels were not copied to the brokers' backup

**Found by** a model that tested outages, held cancels and drains, by reading.

**Symptom.** With a fourth gateway added, the third one's brokers kept the first as their backup. A cancel that the third
held, with all matchers down, was not applied before the Logon there.

**Cause.** Copies went to the neighbours in the current membership. `brokers.csv` keeps those of an earlier one, and no node
reads it.

**Fix.** Once the log has added or retired a gateway, every gateway gets the copies. An unchanged cluster keeps its two
neighbours.

**Tests.** `CopyHolderScenarioTest.copiesToTheBackupOfAnEarlierMembership`.

**Cost.** In such a cluster each gateway stores as many copies as a matcher, and a batch takes 16 fsyncs instead of 7 at the
venue's size.
