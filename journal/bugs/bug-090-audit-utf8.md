# `audit` replaced UTF-8 bytes

**Found by:** A model that tested backup, restore and the records.

**Symptom:** Two accounts that differ in one letter were printed alike.

**Cause:** Bytes were read as Latin-1, and 0x80 to 0x9F replaced as control characters.

**Fix:** Every byte outside printable ASCII is written as `\xNN`. JSON output escapes such characters too, so that
neither depends on the locale.

**Test:** `AuditRecordTest.printsEveryByteOfUtf8Text`, `RecordsPropertyTest`.

**Cost:** A program that parses the FIX form must decode the escape.
