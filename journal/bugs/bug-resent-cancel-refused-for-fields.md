# At the storage limit, the resend of an applied cancel was refused

Found by two models that read the limit on [the fields of cancels](bug-cancels-exceed-their-reserve.md).

**How it showed.** A cut-off gateway held a cancel with 30 Parties and was lost. Its copy was applied. At the backup, where the firm
had no room left for such fields, the broker got the 150=4, and then a BusinessMessageReject with 380=0 for its resend.

**Cause.** The gateway applied the limit without asking whether the matchers had answered that MsgSeqNum.

**Fix.** At first, such a resend passed if the Logon had shown its answer, which left the case of an unreachable copy.
The limit [is now gone](bug-live-cancel-refused-for-fields.md).

**Test.** `StorageLimitScenarioTest.refusesNoResendOfAnAppliedCancelWithLongFields`.

**Cost.** None.
