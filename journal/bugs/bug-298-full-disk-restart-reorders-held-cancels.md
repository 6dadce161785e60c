# Bug 298: A gateway that restarted on a full disk reordered held cancels

**Found by** a model that ranked the documented limits of 0.4.0. It was the remainder of [an earlier bug](bug-reserve-overtakes-lost-journal.md).

**Symptom.** A gateway holds three cancels, and restarts on a full disk with the first one destroyed in its journal. The node with that cancel's copy
is down. On real processes, with a file size limit in place of the full disk, they took effect in the order 2, 3, 1.

**Cause.** Held requests after the journal's damage become copies in the gateway's own store, because the leader can defer only a copy. If that
store could not write them for 2 s, they went through the record stream, which cannot wait for an unreachable predecessor.

**Fix.** Once the journal is bypassed or that write is late, `DamagedJournalCopier` sends them to every linked node, one batch at a time, and goes on when
one has stored it. They carry another incarnation, so a holder keeps them whatever the new process commits. Holders of 0.4.0 do the same. If no node at
all stores a batch, the requests go through the record stream only while every node replies, so that no predecessor is unreachable.
This also ends [the longer outage after such a restart](bug-full-disk-restart-prolongs-outage.md).

**Rejected.** Only dropping the timeout: the gateway would serve nobody until its disk has space.

**What failed.** The first version left its unwritten batch in the own store. That node then never counted as having forwarded all its copies, so cancels
after a lost predecessor waited for a Logon although every node was up. An existing scenario showed it. The store now drops that batch.

**Test.** `HeldCopyScenarioTest.keepsTheOrderOfTheReserveFileAfterTheJournalIsLostIfTheDiskStaysFull` and
`keepsTheOrderOfManyBatchesOfADamagedJournalThatOnlyTheMatchersCanStore`. The case in which no node can store a copy has no test.

**Cost.** As with free space, those cancels wait for their predecessors or a Logon. Each 16 KiB of them takes a round trip and an fsync. If no node can
store copies and one is down, the gateway waits until either changes.
