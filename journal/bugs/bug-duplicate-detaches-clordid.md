# After a duplicate, the ClOrdID of a resent replace led to no order

Found by a model that tested the [fix for reused ClOrdIDs](bug-resend-takes-reused-clordid.md).

**Symptom.** Replace K of order A got 380=4, its gateway was lost, and the broker resent it at the backup. After a duplicate of K, a cancel of K got
"Unknown order", although all records were reachable. A duplicate with 97=Y got 103=6 instead of A's status.

**Cause.** That fix took every duplicate that named another order, or none, for a possible reuse with an unreachable record, and detached K from A.

**Fix.** The rule is removed, with its Reason and its state region. Limiting it to resent duplicates would still break INTERFACE.md for a true duplicate that is resent:
the matchers have the first refusal, so K must lead to A.

**Tests.** In `ResentReuseScenarioTest`, `keepsTheOrderOfAResentReplaceAfterADuplicate` and `keepsAClOrdIdWhoseReuseNamedTheSameOrderThroughAnotherReusedClOrdId`.

**Cost.** If every record of a reuse of K for order B is unreachable at the resend, a cancel of K ends A again. The broker has by then had an
OrderCancelReject of K for A, and 102=6 if it resent the reuse.
