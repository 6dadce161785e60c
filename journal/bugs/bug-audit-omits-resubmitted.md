# The audit did not mark a request that was in doubt at a failover

Found by a model that looked for the cause of an intermittent failure of `RecordsTest`.

**How it showed.** A replace with a pending notice had no `resubmitted=true` after a restart of all matchers. That run was not kept.
A unit test shows the only way to that result that reading found.

**Cause.** After an election, a gateway transmits its requests again in slices. One that it numbers meanwhile waits behind them. If the
new leader falls silent first, that request gets a pending notice and counts as resubmitted in the gateway's log, but did not get the mark.

**Fix.** Every request in flight gets it.

**Test.** `InFlightRequestsTest.marksRequestThatWaitedBehindTheSlicesOfAnEarlierRewind`. Twelve rounds of `RecordsTest`'s steps on a
cluster, with up to 40 ms between the pauses, did not hit that window.

**Cost.** None.

## A second way

`RecordsTest` failed in the same way after that fix, on a replace that had expired. By reading, a matcher had committed the held
copy before the gateway transmitted the original again, and only the original got the mark. The held copy of a transmitted request
now has it too. Only that intermittent failure shows this.
