# Bug 217: a mass cancel for all symbols ignored its MIC and ISIN

**Found by** a model that tested the clients on real processes.

**Symptom.** A mass cancel with 530=7 and 207=XSTO also cancelled an order at XOSL. A mass status did the like.

**Cause.** The identifiers were compared only with the instrument of the request's symbol, and such a request has none.

**Fix.** From cluster version 6 it is refused if it has an ISIN, or if any instrument contradicts its currency or MIC. At a venue with one market, it works as before.

**Test.** `InstrumentIdentifiersTest`.

**Cost.** A comparison for each pair of currency and MIC. A SecurityListRequest for all symbols still ignores a MIC, and a mass status an Account; neither changes an order.
