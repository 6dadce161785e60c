# A held request was overtaken without a Logon

**Found by** a model that read the project's history and documents.

**Symptom.** The matchers had a session's second held cancel but not its first. The outcomes came in reverse order once the gateway
was silent for 10 s, another of its sessions logged on, or it restarted without its disk.

**Cause.** A node forwarded all copies of a gateway in one queue. A copy that waited for its predecessor blocked every session behind
it, so the wait needed a timeout.

**Fix.** The leader defers such a copy, and the node goes on with the other sessions' copies. It keeps its file and repeats the
pass. Only the session's own Logon ends the wait, and it waits for that pass.

A gateway that restarted with a damaged journal submitted the held requests after the damage, even if the copies of the destroyed ones
were on nodes that were down. It cannot wait for them, because it serves nobody until its journal is committed. It now moves those requests
to its own file of copies, so the leader defers them like any other.

**What remains.** If that file cannot be written for 2 s, the gateway submits them as before.

**Tests.** In `HeldCopyScenarioTest`: `keepsTheOrderOfCancelsWhoseGatewayStaysSilent`, `keepsTheOrderOfADamagedJournalWhileItsCopiesAreUnreachable`,
`appliesTheCancelsAfterADestroyedOneWithoutACopyBeforeTheLogonReply`,
`appliesAnotherSessionsCopyAndLogonWithoutReorderingTheCancels` and `keepsTheOrderOfCopiesOnTwoNodesAfterTheirGatewayHasLostItsDisk`.
`appliesTheCopiesBehindADamagedOneBeforeTheLogonReply` had relied on the timeout, and now logs on.

**Cost.** The second cancel's order can trade until the first cancel or a Logon arrives, like the first cancel's. Two messages
have a new field. From cluster version 4.
