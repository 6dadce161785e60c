# A late record led a detached ClOrdID to the order of its oldest use

Found by a model that tested the [fix for reused ClOrdIDs](bug-resend-takes-reused-clordid.md).

**Symptom.** An isolated gateway refused replaces K of A, B and E. At the backup, the broker gap-filled the first and resent the others, and was told that K named no order.
After the gateway's return, a cancel of K got a notice with 37=NONE, and ended A.

**Cause.** A ClOrdID without an order does not hide a late refusal.

**Fix.** A duplicate [no longer detaches K](bug-duplicate-detaches-clordid.md), so K stays with B, whose resend used it up.

**Test.** `ResentReuseScenarioTest.ignoresALateRefusalOfAClOrdIdThatAResendHasUsedUp`.

**Cost.** That of the linked fix.
