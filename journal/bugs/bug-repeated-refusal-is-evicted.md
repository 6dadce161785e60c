# At the storage limit, the ClOrdID of an order's latest refusal was forgotten

Found by a model that tested the [ring of displaced ClOrdIDs](bug-unstored-refusal-loses-clordid.md).

**Symptom.** Replaces K and L of order A were refused, then 250 of B, K of A again, and one more of B. A cancel of K got "Unknown order".

**Cause.** A repeated refusal for the same order changed nothing, so K kept its old slot in the ring.

**Fix.** An unstored refusal stores its ClOrdID again, unless that is still its order's latest.

**Test.** `DisplacedClOrdIdsTest.keepsADisplacedClOrdIdThatIsRefusedAgainForTheSameOrder`.

**Cost.** Such a repeat takes a slot of the ring.
