# A Logon made a copy overtake earlier ones in the same file

**Found by** a model that tested the fixes for held cancels in outages.

**Symptom.** A gateway held 12,000 cancels alone. Its backup started and got the copies while the broker went on cancelling. After
the gateway's death, a Logon at the election had the outcomes out of order.

**Cause.** The [earlier copies](bug-020-held-cancel-without-a-copy.md) arrive between new ones, so the file is not in order. While a Logon
waited, the leader stopped the holder at a copy without its predecessor, and applied it after 0.4 s.

**Fix.** The leader defers that copy until the holder has made a whole pass in which no copy of the session was proposed. A Logon also
waits up to 1.3 s while the first gateway is still sending earlier copies.

**Test.** `CopyHolderScenarioTest.keepsTheOrderOfCopiesThatArrivedBehindALaterOneWhileALogonWaits`.
`keepsTheOrderOfCopiesThatArrivedBehindALaterOneUnderVersion3` is expected to fail.

**Cost.** A field in `CommitHeldCopies`. From cluster version 4; during the upgrade to it, such copies can still be reordered.
