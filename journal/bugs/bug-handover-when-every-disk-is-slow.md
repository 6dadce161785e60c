# The leader handed over although every disk was slow

Found by a model that tested the venue at its full size.

**How it showed.** With fsyncs of 0.1 to 0.9 s on all matchers, the leader handed over twice with "its disk is slow". The
elections took 0.4 s and 1.8 s.

**Cause.** A member's disk cost is the age of its current write until three slow ones have raised the median. A follower that
had just finished one looked fast.

**Fix.** The margin is 800 ms against a member whose own disk took over 50 ms within the last 500 ms.

**Test.** `HandoverRuleTest.keepsLeaderWhileEveryDiskIsSlowByOtherAmounts`, which had up to 7 leader changes.
`replacesLeaderWhoseDiskAloneStaysHungAfterSharedStall` guards the limit of 1 s.

**Cost.** After a stall of all disks, a leader that stays slow is replaced up to 500 ms later.
