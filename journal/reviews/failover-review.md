# Review of the failover rules

A language model that did not write the code made this review. No person has repeated it. It covers the commits 57e9f2a,
a6c711a, 31f6f1d, a24c090, 2869c18 and 0bfdf7c, by reading and by simulation.

## Safety

It found no fault.

| change | why it is safe |
| --- | --- |
| Costs, Probes and the successor | They decide only who campaigns and when. The rules for votes and commits are unchanged. |
| A leader proposes before its first entry commits | Those entries commit only with that one, and request numbers remove repeats. |
| A candidate gathers requests | If it drops them, its next status makes the gateway resubmit. If that status does not fit, the link closes. |
| A candidate delivers reports | They come from committed entries, and the gateway drops those that it has. |

## Liveness

| finding | shown by | result |
| --- | --- | --- |
| A campaign does not time out before its vote is durable. A candidate with a hung disk, unheard by the other matchers, drew the gateways from a healthy leader every 70 ms, without end. | Reading, then a test | Fixed: with a stalled disk it reports itself as a follower. |
| A follower with a saturated network loses the link of whoever leads. So the leader always reached fewer members, and handed over every 10 s. | Seed 10101795 | The author added a back-off, which this review does not cover. |
| A replica that answered slowly, but before the timeout, kept its share of the resend batches. A resend of 6,000 messages was unfinished after 400 s. This predates the commits. | The same seed | Fixed: after a reply that took over 100 ms, the replica is avoided 20 times as long. In the scripted test, the audit took under 1 s instead of over 60 s of simulated time. |

Both tests are in `FaultyMinorityScenarioTest`.

## Beside nodes of fbf729a

This part is from reading alone, because the simulation cannot run the old release.

| case | behaviour |
| --- | --- |
| An old matcher gets a Probe | It skips the message, whose schema version is higher. |
| An old leader's Append has no `isBusy` | New followers use the longer timeout. |
| An old candidate | It gets no requests since 0bfdf7c. |
| An old matcher has no cost, which counts as 0 | A new leader whose whole cost exceeds the margin hands over to an old follower, however slow that is. New followers do not see the cost of an old leader, apart from its round trip. This may cost one needless handover for each new leader, until the upgrade ends. |

## The replaced tests

| old test | reason for its replacement | verdict |
| --- | --- | --- |
| `keepsLeaderWhenPartitionedFollowersReturn` | It required the behaviour that fails seed 2076722, which the design says must pass. | Justified. Its two successors keep the rule that a returning follower causes no election. The handover must now come after 200 to 400 ms, not at any time below 500. |
| `backsOffAfterFalseAlarmAndDecays` | The design replaces the back-off with a quantile. | Justified, but five stalls could cause five elections, so the upper limit excluded little. Now the first stall causes exactly one, and none follows the fourth. |
| `yieldsOnceWhenEveryWriteIsSlow` | The 200 ms minimum belonged to a detector that the design removes. | Justified. The upper limit fell from 300 to 100 ms, and one election is still the maximum. |
| `keepsLaggingLeaderLongerWhileItAdvances` | It required a slow leader to stay for 900 ms. The target is 300 ms. | Justified. It now also requires exactly one election. |
| `FailureDetectorTest` | As for the back-off. | Justified, and its values are exact. A test of the upper limit is new, since members now share their jitter. |
| `aNewLeaderSendsNewReportsUnaskedAndEarlierOnesOnRequest` | It waits 5 ms more, because the design has inherited entries delivered unasked. | Justified. Its assertions are unchanged, and a new test has the old timing. |
