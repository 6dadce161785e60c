# After an outage, a wrong clock kept the venue refusing orders

Found by a model that tested [the wait for an outage's cancels](bug-orders-precede-overdue-cancels.md), whose fix had caused it.

**How it showed.** A gateway was cut off from the matchers, and its broker sent ten cancels a second. Its clock was 60 s behind, or the
leader's 1 h ahead. After an outage of 1.5 s, the other gateway refused every order for as long as those cancels went on.

**Cause.** A copy counted as overdue if its gateway's clock at its receipt was below the matcher's own at the end of the outage.

**Fix.** Copies also stop counting once their age has stayed within 0.2 s for a second. A constant offset of either clock does not change that.

| rejected | why |
| --- | --- |
| The agreed time instead of the matcher's clock | It leaves the gateway's clock. |
| The offset from each GatewayStatus | A restarted matcher has none of a cut-off gateway. |
| Waiting only while the receipt times advance faster than real time | A burst of cancels takes longer to apply than it took to arrive. |
| Waiting only for large batches of copies | Their size depends on the load and the round trip. |

**Test.** `OverdueCancelScenarioTest.resumesTradingAlthoughAWrongClockMakesLaterCancelsLookOverdue`.

**Cost.** True overdue copies that are applied within 20% of the rate at which they were received are no longer awaited after a second.
If several gateways are cut off, and their clocks are behind the leader's by different amounts, the wait still lasts for the second largest. That is from reading.
