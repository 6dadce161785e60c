# `audit --date` omitted the number under which a report went out

**Found by:** A model that tested backup, restore and the records, and one that checked a record of brokers' messages.

**Symptom:** A fill that went out as 34=2 after a reset appeared only as 34=8.

**Cause:** A Logon numbers the waiting reports whether or not they are ever written, and the archived audit kept only
the first number.

**Fix:** It prints every numbering, as the live audit does.

**Test:** `TrailMergerTest`.

Two more numbers never reached the archive: that of a notice which a reset repeats, and those of a retired drop copy's last
reports. The engine now stores both (`ArchivedNumbersTest`).

**Numbers that never went out** were printed too. Omitting all that a reset replaces was rejected, because those include numbers
that were written but not known to be delivered. From cluster version 4 the engine tracks the numbers that are proven unsent
(`UnsentNumbers`): those that a Logon or a reset has assigned, and those still queued when a connection ended. A closing record names
the lowest and the highest number that its connection resent, and all between them count as sent. A connection that ends without such
a record counts as having sent all. A reset stores the rest as `UnsentRange`s, which `audit` omits. Before the reset, the live audit
of a closed session prints them as 0.

**Test:** `AuditAfterResetTest`, `TrailAmendmentTest`, `TrailAmenderTest`. In the simulation, `UnsentRangeChecker` checks that no broker
has a report under an omitted number.

**Cost:** A report can have several lines. A closing record has 32 more bytes. Cluster version 4 has one more state region and record type.

**In doubt,** `audit` now exits with 1 and names the numbers: of each report that it has printed both before and after a reset, and of
those that a seal has stored as not yet sent. For the latter it first looks for a reset in the next days' files.
The tests are in `AuditAfterResetTest`.

**Open:** It still prints such a number. `AuditAfterResetTest.omitsSeqNumThatCrashedGatewayDidNotResend` is expected to fail.

- A socket write and a durable record are two steps. A gateway that crashes just before the write and one that crashes just after it
  leave the same records, so no rule is right for both. A record before each resent batch would narrow the doubt to that batch, at
  the cost of a commit for each. It would decide the case of that test, and is not built.
- A day is sealed a second after its close, and its file never changes. A broker that has not yet asked for a number may still ask or
  reset, and the file is the same in both cases.
- Not kept, although a gateway knows it: a gap between two ranges that one connection resent, and the unwritten part of its last batch.
