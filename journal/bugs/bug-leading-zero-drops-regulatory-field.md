# A regulatory field with a leading zero was missing from the reports

Found by a model that tested the clients.

**How it showed.** An order with `452=03` was accepted. Its reports had the party without 452, and a FIX 4.2 drop copy had no 109.

**Cause.** The input validation ignored an integer's leading zeros. `RegulatoryFieldWriter`, which omits the values that the recipient's version lacks, did not.

**Fix.** It writes every integer without them, because a stock dictionary compares the text. The stored field is unchanged,
so the resend of a report that 0fc5799f sent without it now has it.

**Test.** `RegulatoryFieldsTest.reportHasEnumeratedNumbersWithoutTheirLeadingZeros`. The finder's script holds on real processes.
