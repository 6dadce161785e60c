# Bug 134: a shed replace was applied again after a close

**Found by:** A model that checked a record of the brokers' requests against every promise.

**Symptom:** Order K and its replace R got 380=4, and the retry of K was accepted. The gateway crashed, the day closed, and the gateway
restarted. A new order R then got 103=6, and its cancel ended K.

**Cause:** The record of a shed replace uses up no inbound number, so `HeldRequestTable` admitted every repeat of it. Only the used ClOrdID made
the repeat harmless, and the close freed that.

**Fix:** From cluster version 6, `AppliedRefusals` keeps the MsgSeqNums of the applied records for each connection. A gateway transmits such a record
before anything that passes its number, so every number below the connection's next inbound one counts as applied, and the bitmap holds only the few above it.

**Rejected:** Refusing a replace only at the head of its queue, as an ordinary held request. Each cancel between two replaces would then wait for a round trip.

**Test:** `HeldRequestTest.linksNoRepeatOfARefusedReplaceToALaterOrderAfterAClose` and `appliesARefusedReplaceOnceAcrossACloseIfItArrives`.

**Cost:** Nine state regions, and one bitmap update for each shed replace.
