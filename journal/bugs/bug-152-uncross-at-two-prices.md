# Bug 152: one uncross traded at two prices

**Found by** a model that tested the market rules on real processes.

**Symptom.** A mass cancel after the first fill left 65,856 trades at 10 and 64,144 at 10.50. A member could see the price and then withdraw.

**Cause.** An uncross of over 32,768 visits continues in later entries, and cancels between them changed its book.

**Fix.** `UncrossAllocation`, from cluster version 6. See [the decision](../decisions/uncross-allocation.md).

**Test.** `UncrossAllocationTest` compares an interrupted uncross with one of a single entry, feed and restores included, and bounds the reports of an entry.

**Cost.** Its first entry reads the remaining trades once more. A cancel of an order that it fills is too late, and a few requests make all others wait for its rest.
