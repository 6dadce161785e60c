# The decode stage's symbol table made replicas diverge

**Found by** a model that tested the FIX session layer.

**Symptom.** After `instruments add` under load and a restart, refused orders in a long symbol were live, or matchers stopped.

**Cause.** `RequestGroup.loadRequest` trusted the instrument that the decode stage had found in its own table. That stage runs
ahead by a distance that depends on timing, so it could find a symbol that the match stage had [lost](bug-001-long-symbols.md).

**Fix.** The match stage looks each symbol up itself. The decode stage's result only prefetches.

**Test.** `LongSymbolTest.resultDoesNotDependOnHowFarTheDecodeStageRanAhead`. The bug's script holds.

**Cost.** One more hash lookup per request on the match thread, not measured.
