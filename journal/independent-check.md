# The independent check

Done by someone who had written none of the product, against the requirements, the interface and `docs/`. The promises
are listed in [guarantees](../docs/guarantees.md).

## Method

Five matchers ran on five virtual machines, and 12 gateways on four more, with 4,000 sessions. Four other machines ran
shards of `holdfast load` at 150,000 requests/s, and `holdfast check` merged their records. Each machine had 8 vCPUs.
The network is a tunnel in user space, with a round trip of 2 to 4 ms, which drops packets near that rate.

A second broker, written for this check and sharing no code, recorded the raw traffic of 36 more sessions on three
reserved symbols. A third of them moved between gateways, and a third dropped their connection with an order unsent. Its
checker repeats P1 to P5, and adds what the product's checker does not see:

- Price-time priority: all reports, replayed in ExecID order through a reference book, give the same fills. That order
  also agrees with real time.
- An order first seen with 43=Y after a Logon is refused.
- A session that stays at its gateway never skips a lease or gets 97=Y, also across power losses.
- A request without a response for 2 s is a violation even if its connection closes later. Heartbeats are on time.
- At the end, a resend of everything and the status of every order.

Faults: symmetric and one-way partitions of the leader, the leader cut off from the gateways alone, a leader's disk at
20 IOPS, clock jumps of 100 s on the leader and two gateway machines, no majority for 20 s with a gateway machine's
power loss in the middle, power loss of the leader, of a gateway machine and of all nodes, a full disk, a replaced
machine, and series of leader kills and pauses.

## Findings

No run on real processes lost, duplicated or reordered an order or a report.

| found by | symptom | cause | fix |
| --- | --- | --- | --- |
| The first start | No gateway started from an unpacked release archive. | A class from a moved ahead-of-time cache has no code source location. | `ClassLocator`. No automatic test unpacks the archive. |
| Both checkers, in a lost majority | 808 of 19 million first responses were late; the worst that was examined took 2.07 s. | After 1.5 s without a leader the whole backlog became due at once, so the oldest requests waited behind newer ones for the journal. | The limit falls gradually, from 1.3 s. The worst in later outages was 1.60 s. |
| Reading, after the next two rows | A committed request whose report was late got no response. | The gateway assumed that the report waits for its broker to read. | It sends the pending notice unless that session's output was paused. |
| `chaos`, seed 5 | Responses after 2.02 to 2.35 s, in the preload, before any fault. It recurred in 2 of 17 runs on an otherwise idle 8-core machine, once after the fix above. | 8,192 orders in flight against nine cold JVMs that accept about 5,000 a second. So unrelated load was not the only cause. The orders waited 1 s unread in the sockets. | See [late responses](response-deadline.md). |
| `holdfast check` | 107,026 responses took up to 6 s, after one gateway machine's sessions had moved to the next. | Not proven. In a repeat, that machine's gateways had short queues while its sockets to the brokers retransmitted, which points at the network. | None then. A [missing notice](response-deadline.md), found later, fits it too. |
| Simulation, seed 25369 | A corrupt report spread to all three matchers, which all discarded their data. | The simulation's observer did not forward `installSnapshot`, so it skipped the check that production does. | It forwards it. |
| Simulation, seed 9563 | A takeover on an intact disk. | After a kill, the gateway registered a journal mark that was only in the page cache. A power loss then undid it. | It fsyncs the journal when it opens it. |
| Simulation, seed 26783 | A pending notice without quantities, for an outage 1 s after the Logon. | Every other fetch of open orders went to a follower that heard nothing, and timed out. | A replica that timed out is skipped for 2 s. |
| Simulation, seed 21297 | The same notice, for an outage 0.36 s after the Logon, which is within the stated limit. | The checker dates the outage by the last report's arrival, and a resend had held that report for 1 s. | The limit and the checker's allowance are gone: [pending notices](pending-notices.md). |
| Simulation, seed 42563 | A pending notice had 14=0, though a fill of 8 had been resent after the last Logon. | The fill came just before the Logon, and the open orders from a replica that had applied neither. | A replica serves open orders only once it has applied that Logon. The check on separate machines was not repeated after this fix. |
| Simulation, seed 71810 | A session timed out after its gateway's machine had failed. | The load generator. The machine lost power 1.3 ms after it had received the broker's last request, so TCP had nothing to retransmit. The next write, a heartbeat, was due after 30 s, and the broker gave up after 20 s. | A broker also sends a heartbeat after half of its progress timeout. With that change alone, the seed reconnects and passes. |

Two limits were not written down. Killing the leader every 5 s at peak flow loses the majority, because a restarted
matcher needs 6 to 40 s to catch up. And when 4,000 sessions ask for a resend together, the last waits up to 8 s; with
20,000 it is 20 s.

The second checker was corrected three times, each in its final audit: it ended before its resend did, it did not allow
the documented 1 s that a heartbeat waits behind a resend, and it sent 34,000 status requests at once and timed its own
backlog.

## Results on the last commit, 6b4b91b

| run | result |
| --- | --- |
| Every fault, 24 million requests | `holdfast check` passed. The replacement delayed the schedule, so the last power losses fell into the audit and the full disk had no effect. The second checker missed part of the final resend on exactly the eight sessions that were disconnected during it, because it does not ask again. |
| The full disk, the lost majority and all power losses again, under load; 16 million requests | Both checkers passed. The second one compared 9,300 trades, and its slowest first response took 1.54 s. |
| Simulation, seeds 1 to 100,000 | Three fail: 21297, 42563 and 71810. |
| `chaos`, five matchers, 5,000 requests/s, 80 s | Seeds 11 to 14 passed. Seed 5 passed once and failed once. |

The worst wait at 150,000 requests/s, one sample each: 89 ms for an isolated leader, 82 ms for one that cannot send,
404 ms for one that cannot receive, 616 ms for one cut off from the gateways, and 48 ms for its slow disk. After a
forward jump of the leader's clock is undone, TransactTime stays ahead until real time catches up.

## The product's checker

| change by its users | verdict |
| --- | --- |
| A rejected status request is linked by its MsgSeqNum | Sound. It corrects an attribution and exempts nothing. |
| A drop copy's links are ignored | Sound. The body still identifies a repeat. |
| Self-trade prevention spans a firm | Correct, but coarse: it excuses every unsolicited cancel in that firm. `MatchingPropertiesTest` covers the rule. |
| A rejected status request may still be answered | Sound: a query changes nothing, and its answer is still compared with the model. |
| A pending notice may lack quantities right after a Logon | Narrow, but it lowers the promise to match the product. Since [removed](pending-notices.md). |

It has three older blind spots: it does not time a request whose connection closes before the response, it allows 97=Y
and any pending quantities for the rest of a session's run after one move, and it accepts any business reject of a valid
order. The second checker covers the first, and counts the third by text: every reject had a legitimate cause.
