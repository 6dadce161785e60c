# One lost report failed every backup

**Found by:** A model that tested backup, restore and the records.

**Symptom:** With `stop_on_lost_report = false` and a report damaged on every matcher, `backup` exited with 1 for as
long as the segment existed.

**Cause:** The verification required every record, also one that the cluster had given up or reclaimed.

**Fix:** For a damaged slice, the command has its matcher repair that slice, and accepts the damage only if the repair
finds the records lost everywhere or needed by nobody. It then also compares the file with the checksum of the received
bytes, and names the file.

**Test:** `DamagedRecordsTest.backsUpSegmentWithLostReport`.

**Cost:** One message. A damaged segment is downloaded twice.

The first version kept the copy from before the repair. A model that tested it zeroed one block on one follower, where a
reclaimed day met a retained one, and got a backup without 17 reports that the repair had fetched. The command now forces a new
repair, and downloads the file again afterwards (`BackupRepairTest`).
