# Bug 247: a request that completed a paused uncross still saw the auction

Found by a model that tested the fix of bug 152. No release had it.

**Symptom:** In an uncross of over 32,768 trades, such a market order rested and later filled at a price of 0, a limit order left the book crossed, and a replace passed the band and 18=6.

**Cause:** The request kept the Instrument from before the auction's end.

**Fix:** It is read again after each step of the completion.

**Test:** `UncrossAllocationTest.postOnlyReplaceThatCompletesTheUncrossTakesNoOffer`.
