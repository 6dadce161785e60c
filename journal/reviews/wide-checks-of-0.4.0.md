# Review: the checks of 0.4.0 that were wider than their reason

A model listed these sixteen from the journal of 0.4.0. Another one, which wrote none of them, read each and narrowed what it could.
Quotations are from the external interface.

| check | verdict | reason |
| --- | --- | --- |
| `SeedPlanner` omitted the broker that does not read beside a scheduled reset | Narrowed earlier in 0.5.0 | The exception is gone. |
| `GatewayRecords.mayLoseRequestBeforeReset` excused a fault at any time before the reset | Narrowed | A fault excuses nothing once the gateway has had a leader for 3 s since the request and the last Logon, unless the broker reads slowly. The rest is a known issue. `GatewayRecordsTest` has the cases. |
| `InjectedVenueEvents.maySuspendFirm` trusts the matchers' log | Partly narrowed | A seed now fails if a firm is suspended without a storage shortage or a full disk. Within a shortage, only `FirmSuspensionScenarioTest` and the unit tests check that the right firm is suspended, and not too early. |
| `ClOrdIdChains.mayBeReused`, `mayFollowItsReuse`, `mayYieldToReuse`, and their uses in `isTrueNotice` and `checkUnknownOrder` | Allowed, with one exception | Each needs a 380=4 of the first use, or a close after its order has ended. The ClOrdID is used up "unless the only record of that refusal is on a node that is down or cut off", and "That of a new order with 380=4 stays free". The OrderID of the report selects between two orders only then. **No sentence** allows the reuse of a refused replace without an order after any error of the gateway's clock, which dates that refusal. That replace never executes, so nothing executes twice. |
| `GatewayRecords.findRepeatedResendRequestNs` gave no limit without a repeat | Narrowed | Once a gap fill has covered the venue's ResendRequest, the 2 s run from the end of that resend. A resend that never reaches it still has no limit, since it needs a matcher. `ResponseTimeoutTest` has the case. |
| `OverloadSchedule` has 10% cancels and no faulty minority | Allowed, and still a gap | A cancel is timely "unless that firm's cancels alone exceed its share", which 25% can at half the capacity. The faulty minority forbids 380=4, which an overload requires. So no seed has a flood of cancels in an overload. |
| Five scenario classes turn isolation off | Allowed | "A timeout of 0 turns isolation off", and their brokers must stay at a gateway that is cut off. Every seed has the default timeout and checks held cancels, as does `IsolationScenarioTest.onlySurvivingSiteLogsOutAndKeepsItsHeldCancel`. |
| `ClOrdIdChains.mayNameAmbiguousClOrdId` | **Not allowed**, and kept | It excuses bug 182, a known issue against "every request still gets a response within 2 s". It cannot require a close, because the gateway withholds the notice when it may have missed one. It needs a reuse on the same connection without a healthy second since. |
| `QuarantineSchedule` let any learner stop, and excused every rejected held cancel of a session | Narrowed | Only a learner with a corrected build may stop, and only the cancels of the order whose cancel was quarantined may be rejected. |
| `TradingHoursChecker` with a static band, `CancelChecker.mayExceedDailyLimit` | Narrowed earlier in 0.5.0 | See [the changed tests](changed-tests-of-0.5.0.md#the-looser-checks-corrected). |
| No jitter of reads and unsynced writes | Partly narrowed earlier in 0.5.0 | `HistoryReadSchedule` delays history reads on each matcher differently. Unsynced writes are delayed only by a slow disk. [The reason](jitter-test-change.md) holds: the jitter overloaded a majority that the seed calls healthy. |
| `MinorityFaultSchedule` excuses 380=4 in a large audit, and after a restart | Allowed, slightly wide | A status request may be refused "if it could not be answered within 2 s", and only those of an audit of over 1,500 are excused. A check for a wait of 1 s would be wrong, since the excess of a long burst may be refused at once. In the 0.5 s after a restart no majority is healthy. |
| `SequenceChecker.tryAssumeLateRefusal`, `ExactNumberingChecker` | Allowed; narrowed | Reports may repeat "after a refused Logon", and each Logon that was abandoned at the other gateway excuses one series. The numbering of the Logons before a refusal is now checked, and only the pair around it is omitted. |
| `StatusBurstScenarioTest`, `ReclaimScenarioTest`, `DamageScenarioTest`, `HandoverRuleTest`, the consensus `FaultSchedule` | Narrowed; the others were reviewed | The long burst needs the 1,000 answers of the short one, and gets all 20,000. The seeds keep a retention of 0, and damage the open segment. The last two have [their](lucky-seed-test-changes.md) [reviews](market-data-test-changes.md). |
| Blind spots and false alarms of the checker | Partly narrowed | `SubscriberRecordTest` plants `FEED_TIMED_OUT`. A halt is looked up at the TransactTime of a drop copy's report, which ends the false alarm of seed 40078000878. The price after a trade cancel is checked only by `PriceBandTest`. The final check's own checker is not in the repository, and was not read. |
| `TradesTest` did not check the order of the feed | Narrowed earlier in 0.5.0 | It compares the templates in order. |

One more was found. `BookChecker` takes a fill's trade ID for its TransactTime, as `Peak` did in [bug 350](../bugs/bug-350-checker-refills-within-an-uncross.md).
So while an order for an auction rests, it allows a second price in one uncross. It is unchanged: after an outage, two uncrosses can have one TransactTime.
