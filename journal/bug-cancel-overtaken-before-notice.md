# A Logon at the backup overtakes a cancel that has no notice yet (open)

**Found by** a model that checked a record of brokers' messages under faults. It also reproduced it on 0fc5799f.

**Symptom.** A gateway loses the matchers but still reaches its backup. The broker sends a cancel, logs on at the backup 0.1 s later
with the first socket open, and gap-fills the cancel. A status request gets 39=0, and then the cancel executes. With the Logon
after the cancel's pending notice, the status is 39=4.

**Cause,** inferred from that timing. A cancel is held and copied only with its notice, after about 1 s. The Logon's poll
(`HeldRequestPoller.pollNodes`) therefore finds nothing at the first gateway, which goes on to hold the requests of the superseded
connection. The copy is committed after the new connection's requests.

**Fix to try.** None has been tried. A polled gateway holds and copies its waiting cancels before it answers, so that the Logon
waits for their commit. A cancel that it reads from the old socket after the poll needs a test too.

**Test.** `OvertakenCancelScenarioTest.appliesACancelWithoutANoticeBeforeTheLogon` is expected to fail.
`appliesACancelWithANoticeBeforeTheLogon` is its control, and passes.
