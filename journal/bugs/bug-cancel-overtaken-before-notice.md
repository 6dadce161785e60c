# A Logon at the backup overtook a cancel that had no notice yet

**Found by** a model that checked a record of brokers' messages under faults. It also reproduced it on 0fc5799f.

**Symptom.** A gateway lost the matchers but still reached its backup. The broker sent a cancel, logged on at the backup 0.1 s later
with the first socket open, and gap-filled the cancel. A status request got 39=0, and then the cancel executed.

**Cause.** A cancel is copied only with its notice, after 1.1 s, so the Logon's poll found nothing. The request for a handover
comes from the leader, which the first gateway did not hear.

**Fix.** The Logon's gateway asks the first gateway directly whether that connection has unanswered input, and polls for copies
from the moment at which it has none. After 1.3 s the first gateway closes the connection instead, so that nothing more is held.
Holding the requests at once would be faster, but a Logon that then fails would have caused notices.

**Tests.** `OvertakenCancelScenarioTest`, with six delays around the notice, and with a first connection that keeps sending.

**Cost.** Such a Logon takes up to 1.6 s. Two new messages between gateways, which both need this release.
