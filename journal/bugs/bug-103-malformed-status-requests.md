# Malformed g, e and c requests were served

**Found by** a model that tested the FIX session layer.

**Symptom.** 263=7 got an answer and no subscription. A FIX 4.2 SecurityDefinitionRequest without 320, or with it twice, got an answer.

**Cause.** The dictionary had no values for 263 and no layout for c.

**Fix.** It has both. The layout applies to FIX 4.2 alone, so later versions still get "Unsupported Message Type".

**Tests.** `FixValidatorTest.namesFaultAndTagInFix42`. `DictionaryTest` now includes c. The script holds.

**Cost.** None.
