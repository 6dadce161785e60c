# After a partition, drop copies lacked tag 115

Found by a model that tested the FIX session layer.

**How it showed.** While a gateway was cut off, 15,000 sessions were added and one traded. Its drop copy then got 70 to 300
copies without 115, and with the owner's routing fields.

**Cause.** Reports overtook the definitions, and the gateway took a report of an unknown session for the recipient's own.

**Fix.** A subscription or resend stops at such a report, and fetches it again. Holding back all reports at the leader was
rejected, because it delays other sessions and does not cover resends from followers.

**Test.** `ResenderTest.sendsNoDropCopyBeforeItHasTheDefinitionOfItsSession` and
`resendsNoDropCopyBeforeItHasTheDefinitionOfItsSession`.

**Cost.** That drop copy waits for the definitions.
