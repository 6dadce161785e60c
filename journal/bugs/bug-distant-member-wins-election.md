# A distant member could win an election against a near one

Found by `HandoverRuleTest`, when an unrelated change moved its random numbers.

**How it showed.** Of three members, the one 15 ms away was elected, although the near one could win.

**Cause.** Its random delay before a campaign counted at most 10 ms of round trip, and could end before the near member's
request arrived.

**Fix.** A member that is not fit to lead counts up to 50 ms of its round trip.

**Test.** `HandoverRuleTest.electsNearMemberAlthoughDistantOneHasLowerIndex`.

**Cost.** If only such a member can win, the election takes up to 120 ms longer.
