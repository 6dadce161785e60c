# Copies behind a lost held cancel waited for a Logon after their gateway had lost its disk

**Found by** a model that read [the fix for a damaged journal](bug-cancels-deferred-behind-a-lost-one.md).

**Symptom.** A gateway gave notices for three cancels and lost its disk. The only copy of the first was damaged. With every node
serving again, the other two orders stayed in the book until their session logged on.

**Cause.** A gateway told the leader that no node had the missing copy only while it had deferred copies itself.

**Fix.** Every gateway process polls all nodes until none has a copy of its requests. It does not poll while its own held requests are
uncommitted, because a query makes the holders forward them too.

**Test.** `HeldCopyScenarioTest.appliesTheCopiesBehindADamagedOneWithoutALogonAfterTheirGatewayHasLostItsDisk`.

**Cost.** A few queries to each node after a gateway's start. From cluster version 4.
