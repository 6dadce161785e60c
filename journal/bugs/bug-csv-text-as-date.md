# The CSV export left texts unmarked that a spreadsheet converts

**Found by:** A model that tested backup, restore and the records.

**Symptom:** `MAR27`, `1-Jan`, `TRUE`, `$5`, `(5)` and `1 PM` got no apostrophe. No spreadsheet was run.

**Cause:** The pattern knew only formulas, and numbers and dates made of digits.

**Fix:** It also covers English month names beside a digit, truth values, currencies, parentheses, and times with AM or
PM.

**Test:** `RowWriterTest.marksTextThatSpreadsheetWouldInterpret`.

**Cost:** More cells start with an apostrophe.
