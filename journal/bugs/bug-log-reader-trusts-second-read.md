# A matcher stopped when a log block changed between two reads

**Found by** seed 3030000659 of the simulation, on c8186298.

**Symptom.** A matcher on an old, slow disk installed a snapshot, and its `raft-reader` worker then failed with "newLimit < 0".

**Cause.** `BatchScanner` verified a batch's descriptor. If the batch ended beyond the read-ahead window, it read the descriptor
again with the rest, and used that copy's length unverified. By reading, the snapshot had freed the segment in between, and it was being blanked for reuse.

**Fix.** It verifies the second copy too. A batch that has changed is skipped like any damaged one.

**Test.** `LogDamageTest.rejectsBatchWhoseDescriptorChangesBetweenTwoReads`. The seed passes on c8186298 with only this fix.
The race was not reproduced on real processes.

**Cost.** One more checksum of a descriptor for each batch that is read from disk.
