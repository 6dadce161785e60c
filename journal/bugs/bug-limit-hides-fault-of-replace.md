# A limit hid the fault of a replace that ends its order

Found by a model that read the matching rules.

**How it showed.** In a transcript test, a restricted firm's replace with SymbolSfx(65) reached the matchers with only the
storage limit as its refusal.

**Cause.** A request carries one refusal, and the gateway's limit took precedence. The matchers waive that limit for a
replace that ends its order.

**Fix.** An invalid replace carries its own fault.

**Test.** `FloodTranscriptTest.hidesNoFaultOfAReplaceBehindTheStorageLimit`.

**Cost.** Such a replace is translated twice.
