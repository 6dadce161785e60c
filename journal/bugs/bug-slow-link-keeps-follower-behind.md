# A leader stays although its link to one follower is too slow for the log (open)

**Found by** seed 5070005740 on 11ad1b87.

**Symptom.** The link between matcher-0 and matcher-1 had 100 kbit/s. The restarted matcher-0 fenced the leader after 5 s, matcher-1 won that election,
and matcher-0 was still `recovering` 5 s later. The other two kept a leader.

**Cause, by the code.** A leader's estimated latency covers only the fastest majority, and a slow link still counts as reached. No rule prefers a member that could keep every follower current.

**Why it is open.** It costs redundancy and no answer, and `can-stop` now says so. A rule needs each member's bandwidth to each other one, which only a leader's
load reveals. Trying leaders in turn would make the leadership circulate whenever the follower itself is slow.

**Test.** `CatchUpTest.catchesUpAlthoughOnlyItsLinkFromTheLeaderIsSlow` is expected to fail.
