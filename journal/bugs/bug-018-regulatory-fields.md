# An accepted order lost regulatory fields

**Found by** models that read the history of the tests and the changes of the last release.

**Symptom.** An order with twelve Parties was accepted with seven. A replace that added a SecondaryClOrdID could erase all of them, or keep a
value that it had superseded.

**Cause.** Routing and regulatory fields shared 240 bytes, because a stored report's locator has 9 bits for its length.

**Fix.** From cluster version 4, regulatory fields have 1,024 bytes of their own. The gateway refuses a request with more, and the engine
a replace whose merge would have more. Parties beyond 255 bytes continue in further entries with their tag.

The locator's seven unused length codes, 505 to 511, now stand for 656 to 1,568 bytes in steps of 152, and the store pads a long message to
the next step. Wider locators would have needed a migration of every index and compacted segment.

The larger records exposed a fault in `SliceRepair.addRecords`: the repair of a compacted segment could take a peer's records of the next
segment, overflow the file and stop the matcher. `ReportRepairTest` failed until it took only those of its range.

**Tests.** `RegulatoryFieldsTest.requestKeepsAllPartiesOrIsRefused`, `AttributesTest.replaceKeepsEveryRegulatoryFieldOrIsRefused`, and
`FieldLimitsTest` on real processes. The two tests that required truncation now hold it for cluster version 3.

**Cost.** A long report takes up to 151 bytes of padding, and buffers for one message are three times as large. A request beyond the limit is
refused. The answer to a cancel can still omit fields of the order if both together exceed 1,277 bytes; it has all of its own.
