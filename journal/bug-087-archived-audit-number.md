# `audit --date` omitted the number under which a report went out

**Found by:** A model that tested backup, restore and the records, and one that checked a record of brokers' messages.

**Symptom:** A fill that went out as 34=2 after a reset appeared only as 34=8.

**Cause:** A Logon numbers the waiting reports whether or not they are ever written, and the archived audit kept only
the first number.

**Fix:** It prints every numbering, as the live audit does.

**Test:** `TrailMergerTest`.

Two more numbers never reached the archive: that of a notice which a reset repeats, and those of a retired drop copy's last
reports. The engine now stores both (`ArchivedNumbersTest`).

**Open:** A number that the broker never asked for is still printed, and `AuditAfterResetTest.omitsSeqNumThatWasNeverSent` is
expected to fail. Omitting the numbers that a reset replaces was considered and rejected: a reset also replaces numbers that
were written but not known to be delivered, so the trail would lose messages that the broker has. A fix needs gateways to
commit each resent range before they write it, and has not been attempted.

**Cost:** A report can have several lines.
