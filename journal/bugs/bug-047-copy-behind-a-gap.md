# A reachable copy was overtaken behind another session's gap

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** The backup started late in an outage, and lacked one firm's earlier copies. Another firm logged on there, saw
its order open although the backup had its cancel, and the order traded.

**Cause.** A holder forwards all copies of a gateway in one queue. Its head waited 10 s for a predecessor, and the Logon gave
up after 1 s without progress.

**Fix.** The timeout of 0.4 s applies while the Logon of any session of that gateway waits, which the leader sees from its
queries. It counts from the last commit of that gateway's copies; another gateway's steady copies had kept it from expiring.
Skipping only the blocked session would need repeated passes over the file and a progress for each session, and was not
built.

**Tests.** `CopyHolderScenarioTest.appliesACopyBehindAnotherSessionsGapBeforeTheLogonReply`.

**Cost.** In that case the blocked session's later cancels overtake its unreachable ones after 0.4 s instead of 10 s.
