# A matcher whose disk stalls repeatedly keeps a cut-off leader in office

Found by seed 4500137 at 5cff302e.

**How it showed.** The leader could not send to one healthy matcher, and another's disk counted as stalled on and off. The leader never
handed over, so the healthy matcher still did not serve 10 s after its restart.

**Cause.** A leader hands over once a follower has reached more members for some time without a break. Each stall changed both counts,
at different moments, and so restarted that time.

**What was tried.** A member did not count as reached for 1.5 s after a stall, and lowered its own count for as long. The seed passed.
But a model that tested this on real processes found that a healthy leader then handed over to a follower whose disk had just
stalled, in 3 to 5 of 6 stalls on a busy machine. That takes one fault and this bug two, so the change was undone. No simulation
showed the regression. Limiting the [delay for a returning member](bug-returning-member-deposes-leader.md) did not make the seed pass.

**Fix.** The leader also times each member that it cannot reach and that a follower hears, while neither has a stalled disk. After
700 ms, the follower's higher count applies at once. Stalls of a third member do not restart that timer. The counts are unchanged,
so nothing changes unless a link is missing. It was shown in the simulation only, not on real processes.

**Cost.** None in speed, format or protocol.

**Test.** `ElectionTest.yieldsToFollowerThatReachesMoreMembersWhileAnotherStallsRepeatedly` was an expected failure. It now also requires
exactly one handover, to a healthy follower, which the cut-off matcher then follows.
