# Bug 155: a wrong currency hid that an order's ISIN was another instrument's

**Found by** a model that tested the clients on real processes.

**Symptom.** An order with the symbol of an instrument without identifiers, the ISIN of another and a third currency was accepted.

**Cause.** The lookup skipped every instrument whose currency or MIC the request contradicted.

**Fix.** From cluster version 6 that check compares the ISIN alone.

**Test.** `InstrumentIdentifiersTest`.

**Cost.** None.
