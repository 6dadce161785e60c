# A healthy cluster refuses orders for seconds after an outage (open)

Found by a model that read the journal.

**How it showed.** After an outage of 4 s at peak flow, rejects went on for 2 to 5.7 s. Six later runs on a 32-vCPU machine with
5 to 23% of steal time took 4.2 to 6.7 s, when their load ended, with 2 to 9 elections and no violation.

**Cause.** A gateway transmits no order until the outage's held cancels and the records of its responses are out, and each request
that becomes late meanwhile adds to them. See [outage-recovery.md](../decisions/outage-recovery.md). In those runs each matcher's engine thread
used 65 to 86% of a core, and the two sampled gateways' loops about half of one.

**Why some of it must remain.** A session's requests take effect in order, so its held cancels precede its next order. Their number
grows with the outage, the engine's rate is finite, and that order needs a response within 2 s. After a long enough outage, the only
true one is a refusal. This does not show that 4 s are long enough.

**What was tried.** `experiments/orders-ahead-of-records.patch` sends the held requests first, then orders, and the other records last.

| simulated cost of a byte at the matchers, ns | rejects end, s | with the patch, s |
| --- | --- | --- |
| 80 | 1.95 | 0.50 |
| 150 | Not before the load, at 2.4 | The same |

It was not kept, for two reasons:

- An order raises its session's next inbound number. If the gateway is then lost, an earlier request whose reject has not reached
  the broker gets neither a resend of it nor a ResendRequest. That trades a true refusal for a silent loss.
- The simulation charges by the byte, which flatters it. In a profile of a real recovery, 29 of the engine's 186 samples were in
  the records that it defers, 86 in held requests, and 61 in decoding and prefetching.

**Ten minutes.** One gateway and one matcher took one gateway's share of the peak, 12,500 requests/s on 333 sessions, through a pause
of 600 s on a busy machine. There was no violation and no logout in 6.0 million rejects and 2.1 million notices. The rejects ended 45 s
after the outage. Twelve gateways have twelve times that backlog; this was not run.

**The long day.** The [lower disk estimate](../decisions/restarts.md#the-disk-budget) is still not verified with five matchers. One run of `bench long-day` was
ended by a timeout, and its files then left five more too little disk. A run at a tenth of the size, with three matchers on an overloaded
machine, refused 4,238 orders. Its estimate was 91% of 1,600 MB and its files 66%, but it had 4.1 million reports for a nominal 3, and the
log's spare segments do not scale.

**Test.** `OutageRecoveryScenarioTest.endsRefusalsSoonAfterAnOutageWithBusyMatchers`, which is expected to fail.

**Cost.** None.
