# A matcher whose disk stalled repeatedly kept a cut-off leader in office

Found by seed 4500137 at 5cff302e.

**How it showed.** The leader could not send to one healthy matcher, and another's disk counted as stalled on and off. The leader never
handed over, so the healthy matcher still did not serve 10 s after its restart.

**Cause.** A leader hands over once a follower has reached more members for some time without a break. Each stall changed both counts,
at different moments, and so restarted that time.

**Fix.** A member does not count as reached for 1.5 s after a stall. Limiting the [delay for a returning member](bug-returning-member-deposes-leader.md)
was tried first, and the seed still failed. The stalled member lowers its own count for as long. Without that, a leader that had
yielded for a stall got the leadership back, which `UnrepairedReportTest` showed.

**Test.** `ElectionTest.yieldsToFollowerThatReachesMoreMembersWhileAnotherStallsRepeatedly`. It was not run on real processes.

**Cost.** A leader that lacks only a member whose disk has just stalled is replaced up to 1.5 s later.
