# An isolated gateway with a full disk lost its held cancels in a crash

**Found by** a model that read the project's history and documents.

**Symptom.** A cancel got its notice while no other node was reachable and the disk was full. After a restart it had no
outcome.

**Cause.** A journal that cannot grow is bypassed, and the notice left from memory.

**Fix.** A gateway preallocates `held-reserve.v1`, and writes held requests there before their notices while the journal is
bypassed. The next process submits them again. A separate file leaves the journal's format and its rules for damage as they
are, and needs no room for the notices.

**Still open.** If that disk is lost or fails every write, and no other node has stored a copy, nothing records the cancel.
The notice is due within 2 s even then, so no design gives both it and the outcome. The broker is asked for the cancel at its
next Logon, and a resend of it is applied. A copy-on-write file system may refuse the overwrite.

**Tests.** `JournalFaultsTest.commitsTheCancelsThatItHeldOnAFullDiskAfterAPowerLoss` and
`HeldCopyScenarioTest.keepsTheCancelsOfAnIsolatedGatewayWithAFullDisk`. `keepsTheCancelOfAnIsolatedGatewayThatLosesItsDisk`
is expected to fail.

**Cost.** A new file of 8 MiB on each gateway, which earlier releases ignore.
