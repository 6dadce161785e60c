# At the storage limit, the resend of an applied cancel was refused

Found by two models that read the limit on [the fields of cancels](bug-cancels-exceed-their-reserve.md).

**How it showed.** A cut-off gateway held a cancel with 30 Parties and was lost. Its copy was applied. At the backup, where the firm
had no room left for such fields, the broker got the 150=4, and then a BusinessMessageReject with 380=0 for its resend.

**Cause.** The gateway applied the limit without asking whether the matchers had answered that MsgSeqNum.

**Fix.** Such a resend passes, and the matchers ignore it as a repeat. Exempting every cancel with 43=Y was rejected: a broker
chooses that flag and its gap, so nothing would bound the storage.

**What remains.** If no copy was reachable at the Logon, the backup cannot tell the resend from a first arrival. It can refuse
it, and the copy is applied when its node returns. This is from reading, and ends with the refusal itself, which is a known issue.

**Test.** `StorageLimitScenarioTest.refusesNoResendOfAnAppliedCancelBeyondTheFieldReserve`.

**Cost.** None.
