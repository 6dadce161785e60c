# The reject of a resent duplicate lacks its order

Found by a model that fixed [a related bug](bug-duplicate-detaches-clordid.md).

**Symptom.** The replaces K of A, L of A, K of L and L of B get 380=4, and are resent at the backup. The third gets 102=6 with 37=NONE instead of A's. K still leads to A.

**Cause.** Each ClOrdID has one position. K keeps that of its first use and L has that of its last, so the matchers cannot tell which order L named in between.

**Why it stays.** Giving K its last position would move the fault to the sequence L of A, K of L, L of B, K of A. A fix needs the position of every use, and was not tried.

**Test.** The last assertion of `ResentReuseScenarioTest.keepsAClOrdIdWhoseReuseNamedTheSameOrderThroughAnotherReusedClOrdId` is expected to fail.

**Later.** [Bug 117](bug-117-clordid-reused-after-business-reject.md) replaces these rules for a reused ClOrdID.
