# Changed tests: compressed segments

Issue 36 allows each of these: "Sealed report segments are compressed in blocks" in the design that it names, and its rows for the disk per request and the
requests before a refusal. The commit is "Compress full report segments, and move the report index out of the state". A model wrote this list.

| test | before | after |
| --- | --- | --- |
| `ReportRepairTest` | The latest cluster version | Versions 4 and 5. It damages the first record at offset 200 in a compressed file, and at 30% of the file for offset 5,000. |
| `ReportStoreTest`, `EndOfDayTest`, `ReportDeliveryTest`, `UnrepairedReportTest` | Offset 100 of `reports-…0.dat` | The first block of the compressed file |
| `RecordExchangeTest` | The same. One matcher's first disk block was bad. | The same. That matcher has a flipped bit, because the small file has only one disk block. `ReportRepairTest` keeps bad blocks. |
| `ArchiveTest.marksRecordThatEveryMatcherHasLost` | One lost report | The eight of the damaged block |
| `ArchiveTest`, `LaggingMatcherTest` | Took a disk's capacity from the `reports-` files | From the count of segments, and from the compressed files |
| `SnapshotTest` | Allowed later `reports-` files after a load | Also compressed files that the snapshot does not list yet |
| `DamageScenarioTest` | Found a ClOrdID in the segments | Does that under version 4, and has new cases for compressed files |
| `DiskDamage` | Flipped bits in different reports of uncompressed segments | Also in different compressed segments |
| `LimitedVenue.addRoutingField` | 200 equal characters | 200 random ones, because equal ones no longer fill a disk |
| `StorageLimitScenarioTest.floodUntilRestricted` | Status requests of 350 stored bytes until the restriction | Refused orders of 1,000 random bytes, which need fewer messages. The 10,500 status requests after it are unchanged. |
