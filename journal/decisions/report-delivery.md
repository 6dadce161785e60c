# Report delivery and flow control at the matcher

**Problem.** One TCP link carries a gateway's live reports, its catch-up after a failover, its resends and the status that
settles its orders. A slow gateway must not cost the matcher memory, and bulk traffic must not delay an acknowledgement.
The figures below are calculations, not measurements.

**No queue per report.** The report store already holds every report, so a subscription is only a cursor. At the head it
is served inside the apply call, with one copy into the link. Beyond 1 MiB queued, the session lags and is later read
from the memory tail or the disk, 32 reports a turn, round-robin. A queue per link would need a bound and a rule for
overflow, and that rule would be this catch-up anyway.

**Bulk traffic needs a rate, not only a queue limit.** The first design sent bulk whenever the link's own queue was short.
But that queue is empty as long as the kernel accepts bytes, and the kernel accepts several megabytes: at the 200 MB/s or
so that a gateway can decode, a live report would wait 20 ms behind a resend. So catch-up and fetches each have a token
bucket of 48 MiB/s per link with a burst of 5 ms (250 KB, about 1,600 reports). A failover at peak leaves a gateway a
few hundred reports behind, which fits into the burst.

A plain rate limit has a trap: a link whose live rate is above it never catches up. Each new report of a lagging session
therefore adds its own size to the bucket, and the limit applies to the backlog alone.

**Fetches do not wait in the link.** Leaving a FetchResend unconsumed while the readers are busy would hold up the orders
behind it. Fetches wait in a bounded queue, and get NOT_YET when it is full. Only a full log entry stalls a link.

**A status follows every write of reports**, not only a batch of that gateway. It names the entry that the reports came
from, so the index that a gateway shows the recovery gate covers the fills of its resting orders too.

**Dropped requests.** A gateway resubmits only when the leader's link or term changes. An entry that the log refuses
during a handover is kept, so an aborted handover drops nothing. If a node ever leads twice in one term, it closes its
gateway links.

**Silence is counted in running time.** A gap between two loop iterations counts as 50 ms at most, so a leader that wakes
from a pause does not fire cancel-on-disconnect for every gateway.
