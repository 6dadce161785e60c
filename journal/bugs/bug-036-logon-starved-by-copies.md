# A Logon at the backup starved while another session sent cancels

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** A gateway was cut off from the matchers, and one firm there sent 20 cancels a second. Every Logon of another
firm at the backup was closed after 2 s.

**Cause.** `CopyPoller` had one deadline for all nodes and Logons, which any holder's progress moved. So it waited for the
silent gateway for ever. A holder also counted as done only with an empty queue.

**Fix.** A reply names the position at which the holder's present copies end, and the holder is done once it has passed the
position of a reply after the Logon. Progress prolongs only the wait of the Logons for which that holder is not done, and
never the wait for a silent node. The holders still share the deadline: one may be waiting for another's earlier copies.

**Tests.** `CopyHolderScenarioTest.answersALogonAtTheBackupWhileAnotherSessionKeepsCancelling`, also with a disk so slow that
the queue never empties.

**Cost.** `HeldProgress` has a new field. A holder of an earlier release is still done only when empty.
