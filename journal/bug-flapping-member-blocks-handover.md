# A matcher whose disk stalls repeatedly keeps a cut-off leader in office (open)

Found by seed 4500137 at 5cff302e.

**How it showed.** The leader could not send to one healthy matcher, and another's disk counted as stalled on and off. The leader never
handed over, so the healthy matcher still did not serve 10 s after its restart.

**Cause.** A leader hands over once a follower has reached more members for some time without a break. Each stall changed both counts,
at different moments, and so restarted that time.

**What was tried.** A member did not count as reached for 1.5 s after a stall, and lowered its own count for as long. The seed passed.
But a model that tested this on real processes found that a healthy leader then handed over to a follower whose disk had just
stalled, in 3 to 5 of 6 stalls on a busy machine. That takes one fault and this bug two, so the change was undone. No simulation
showed the regression. Limiting the [delay for a returning member](bug-returning-member-deposes-leader.md) did not make the seed pass.

**Test.** `ElectionTest.yieldsToFollowerThatReachesMoreMembersWhileAnotherStallsRepeatedly` is expected to fail.
