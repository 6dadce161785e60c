# A follower behind a congested link delayed a snapshot download

**Found by** seed 5077000109 on 312ed782.

**Symptom.** The leader's link to one of two followers had 1 Mbit/s, so that follower lagged. The leader's disk then hung, and it handed over.
The first commit took 2.8 s, and every session got pending notices.

**Cause.** The lagging follower needed a snapshot, and asked the old leader. That link still held seconds of queued Appends. Its Statuses kept arriving, but
dated from before the hang, so the source seemed neither silent nor stalled.

**Fix.** A source other than the leader is also replaced if its round trip exceeds the stall timeout. The leader is exempt, so that a member with only slow links still gets a snapshot.

**Test.** `CatchUpTest.downloadsFromTheLeaderWhenTheOffersOfTheFollowersAreDelayed` took 8 s without the fix.
