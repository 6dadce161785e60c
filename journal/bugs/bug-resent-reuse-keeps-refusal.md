# A cancel reached another order if a resend had reused the ClOrdID of a refused replace

**Found by** a model that checked a record of brokers' messages.

**Symptom.** Replace K of order A got 380=4. While disconnected, the broker reused K for a replace of an unknown order, and resent
that after its Logon. A cancel of K then cancelled A.

**Cause.** The fix of [bug 44](bug-044-rejected-order-keeps-alias.md) kept the refusal after every resend, because a resend may be the earlier request.

**Fix.** The stored position of the refusal decides. It stays only if the resend is that same request or an earlier one.

**Tests.** `ClOrdIdChainScenarioTest.cancelsNoOrderThroughARefusedClOrdIdThatAResendHasReused`, and
`keepsARefusedClOrdIdWithItsOrderAfterAResendThatIsNotLater` for the other direction.

**Not covered.** By reading, a held request that a Logon has overtaken still keeps an earlier refusal. A later refusal may have no stored position.

**Cost.** None. From cluster version 4.

**Later.** [Bug 117](bug-117-clordid-reused-after-business-reject.md) replaces these rules for a reused ClOrdID.
