# A refused Logon made QuickFIX C++ skip a fill

Found by the model that fixed [the late record](bug-late-record-forgets-logout.md), and by a model that tested stock FIX engines.

**How it showed.** Without a fault, an order got three fills while its broker was away. A Logon with 108=121 got a Logout with 34=6, and the
next one succeeded. QuickFIX C++ 1.15.1 asked from 4, and its application never got the fill with 34=3. The same happened after a gateway's restart.

**Cause.** That engine raises its expected number for every Logout, whatever the Logout's own. The refusal numbered the waiting reports before
its Logout.

**Fix.** On a closed session the Logout takes the number before those reports. If the last connection has no closing record, the venue cannot know
which number the broker expects. A Logon at another gateway, or after a lost disk, then repeats the undelivered reports behind its reply, with 97=Y, and until then nothing more counts as
delivered.

**What remains.** A broker that lacks a numbered report when its connection is closed still skips it after a refused Logon. The venue has no
acknowledgements, so it would have to repeat every report since the last reset, for every engine. Only a refusal without a Logout avoids that, and then the
broker does not learn the cause.

It also skips one if it returns to a gateway that was paused, or [restarted after that report](bug-refusal-after-restart-skips-fill.md). A first version repeated the reports there too, and on real processes the engine
got every fill. It was withdrawn, because the interface promises that no report repeats at the same gateway with an intact disk.

A gateway that resumes from a pause now [sends a Heartbeat](bug-refusal-at-backup-skips-lease.md) if it still receives the request to number the Logout. The engine
skips that instead of a later fill, which real processes confirmed. This covers one refusal, and no report from before it.

The other cases have no fix within the interface. The report at number N was written, and the venue cannot know whether it was read. After any Logout the engine asks from N+1, just as one
that has read N does. Only a repeat under a new number would reach it, which the interface forbids at the same gateway.

**Test.** `CountedLogoutScenarioTest`, in which `repeatsAFillThatTheBrokerDidNotReadBeforeItsConnectionEnded` and the repeats at the primary are expected to fail.

**Cost.** A new region from cluster version 4. After a refused Logon and a move from a failed gateway, any engine can get reports twice, the second time with 97=Y.
