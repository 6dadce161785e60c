# The independent check

Done by a model that had written none of the product, against the requirements, the interface and `docs/`. The promises
are listed in [guarantees](../../docs/guarantees.md).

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
| `chaos`, seed 5 | Responses after 2.02 to 2.35 s, in the preload, before any fault. It recurred in 2 of 17 runs on an otherwise idle 8-core machine, once after the fix above. | 8,192 orders in flight against nine cold JVMs that accept about 5,000 a second. So unrelated load was not the only cause. The orders waited 1 s unread in the sockets. | See [late responses](../decisions/response-deadline.md). |
| `holdfast check` | 107,026 responses took up to 6 s, after one gateway machine's sessions had moved to the next. | Not proven. In a repeat, that machine's gateways had short queues while its sockets to the brokers retransmitted, which points at the network. | None then. A [missing notice](../decisions/response-deadline.md), found later, fits it too. |
| Simulation, seed 25369 | A corrupt report spread to all three matchers, which all discarded their data. | The simulation's observer did not forward `installSnapshot`, so it skipped the check that production does. | It forwards it. |
| Simulation, seed 9563 | A takeover on an intact disk. | After a kill, the gateway registered a journal mark that was only in the page cache. A power loss then undid it. | It fsyncs the journal when it opens it. |
| Simulation, seed 26783 | A pending notice without quantities, for an outage 1 s after the Logon. | Every other fetch of open orders went to a follower that heard nothing, and timed out. | A replica that timed out is skipped for 2 s. |
| Simulation, seed 21297 | The same notice, for an outage 0.36 s after the Logon, which is within the stated limit. | The checker dates the outage by the last report's arrival, and a resend had held that report for 1 s. | The limit and the checker's allowance are gone: [pending notices](../decisions/pending-notices.md). |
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
| A pending notice may lack quantities right after a Logon | Narrow, but it lowers the promise to match the product. Since [removed](../decisions/pending-notices.md). |

It has three older blind spots: it does not time a request whose connection closes before the response, it allows 97=Y
and any pending quantities for the rest of a session's run after one move, and it accepts any business reject of a valid
order. The second checker covers the first, and counts the third by text: every reject had a legitimate cause.

## Second check, on e4fef6a

The same topology, again by a model that had written none of the product, after the changes to the Logon reply, pending
notices, the response deadline, TLS, the matcher's socket writes, snapshots and the warm-up. A new second broker of 36
sessions recorded raw traffic. It checks framing, numbering, resent bodies, ExecIDs, one outcome per request, the
quantities of fills and pending notices, both sides of each trade, the 2 s limit, and at the end every order's status
and a resend of everything. It does not check price-time priority. TLS ran only on one machine.

No run lost, duplicated or reordered an order or a report, and no pending notice was wrong. P3's 2 s limit was broken.

| run | requests/s | result |
| --- | --- | --- |
| `chaos`, five matchers, 80 s, each alone on 8 cores | 5,000 | Seed 5 passed 14 times of 14. 25 other seeds passed, 12 of them with TLS. |
| A: the leader isolated, one way in each direction, cut off from the gateways, at 20 IOPS, and without power; clock jumps of 100 s on it and on all gateway machines; a gateway machine's power loss. 19 million requests. | 150,000 | `holdfast check` passed. The second broker's slowest first response took 1.00 s, but its final audit timed out: see the resends below. |
| B: a gateway machine's power loss, and 5 s later no majority for 17 s, in which its sessions try to fail back and a second gateway machine loses power; power loss of all nodes; the leader's machine replaced. 22 million requests. | 150,000 | **20,596 late responses.** The second broker's worst took 2.32 s. Nothing else. |
| C: three losses of the majority, the third after a gateway machine's power loss | 150,000 | **72 late responses.** The second broker's worst took 1.91 s in the first outage, and about 1.5 s in the others. |
| D and E: the start of B | 100,000 | **23,918 and 4,995 late responses.** The second broker's worst took 3.02 and 2.23 s. |

### Late responses in a gateway's first outage

SendingTime shows that the responses were encoded on time, after at most 1.4 s, and arrived up to 1.7 s later. In run C
that delay reached 1.0 s in the first outage and about 0.1 s in the second, on the same processes and without TCP
retransmissions. In run E, the three event loops of the machine that had taken sessions over ran at 99% for 2 to 3 s from
the first notice, against about 50% before and after, while the JIT compiled. Their sockets' send queues mostly held less
than 0.5 MB in all, and the disk was not saturated.

So the time is lost in the gateway, when code that has never run meets 1.3 s of backlog. Inferred and not measured: the
journal takes one chunk of 128 KiB per iteration, so long iterations make the encoded responses wait for it.

### Resends wait for half a minute

In the audit, 4,000 sessions each asked for 500 messages. A session that reconnected then waited 31.6 s for a gap of
three messages, and so for all its later reports. The report store's writes bypass the page cache, and the sampled
matcher's disk was about 90% busy with 6,000 reads a second. A gateway has one queue for all resends. By the code, it
also moves a fetch to the back after 300 ms and discards its late reply.

### Other observations

- In run A the worst wait of a second was 0.1 to 0.7 s without any fault, up to 1.1 s around the leader's faults, 1.9 s at the
  gateway machine's power loss, and 1.5 s when the gateway machines' clocks went back. The last is unexplained; the tunnel
  runs on those clocks too.
- A leader served 5 s after all nodes were started. The replaced matcher needed 87 s and two snapshots, of 2.8 and 5.1 GB.
- The second broker was corrected twice. Its audit gave up after 20 s, and now waits 90 s and reports the time. It also
  took a pending Logon at a machine that lost power for a Logon that the venue had failed to close; it now counts those.

### Changes to tests and checkers since 7c3321d

| change | verdict |
| --- | --- |
| The generator reads the clock for each batch | As strict on the venue. The 2 s still start before the batch is encoded and written, and only the time spent on other sessions' batches is left out. Latency still runs from the intended send time. Seed 5's passes cannot be credited to the gateway alone. |
| A broker sends a heartbeat after half of its progress timeout | As strict. No limit or check changed, and only a write can reveal a half-open connection. A HeartBtInt above that time no longer gives a longer silence. |
| The matching property test expects orders whose bulk cancel is unreported | It follows an intended change, and requires those orders to be listed. Slightly weaker for them: only their IDs are compared, so a wrong quantity or a repeat would pass. All other orders are compared as before. |
| Pending notices have no allowance after a Logon or a move | Stricter. |
| `abandonUnsettledRequests` at a scheduled reset | Too wide: it excuses every unanswered request of the session, however old, not only those that crossed the Logout. It affects only sessions with a scheduled reset, which were not loaded across one before. |
| `sendsNoNoticeOnOrderThatIsNotLoaded` expects late responses | It asserts a documented exception to P3, and allows no other violation. |
| FIX 5.0 SP2 sessions in the load and the simulation | More coverage. The extra random draw changes what each seed does, so earlier seeds no longer replay their failures. |

The checker still does not time a request whose connection closes before its response. The second broker does.

## Third check, on d54f12f to 92aca39

The second check's topology, faults and second broker, by a model that had written none of the product. The
product changed five times during it, so each row names its commit. The tunnel's idle round trip was 2.3 ms.

No run on real processes lost, duplicated or reordered an order or a report. The simulation found one loss, with an old
disk, and one livelock; both are fixed. **At 150,000 requests/s P3's 2 s limit still failed in all four runs of A, B and D after
the last fix for it, and at 100,000/s in one of four.** The rate was lowered because of the failures at 150,000/s.

### The last commit, 92aca39

| run | requests/s | result |
| --- | --- | --- |
| Simulation, seeds 1 to 100,000 | | All passed. |
| `chaos`, five matchers, 80 s, each alone on 8 cores | 5,000 | Seed 5 passed 7 times of 7. 14 other seeds passed, 7 of them with TLS. |
| A, 13 million requests | 100,000 | Both checkers passed. The second broker's worst took 0.98 s. |
| B, 14 million requests | 100,000 | **395 late responses**, in one shard. The second broker passed, with 1.16 s. |

The session that was examined in B, a busy one, logged on 2.3 s after the majority had returned. About 10,000 reports
then took 2.2 s to arrive, and the responses to its new requests waited behind them. That is not fixed.

With default settings, `holdfast check` also passed across 11 leader kills and 11 pauses at each of 30,000 and 150,000
requests/s, and across 12 faults with 48 gateways and 20,000 sessions. The median worst waits were 40 to 43, 85 to 120 and
68 to 73 ms. Two of these runs, and a steady one at 150,000/s, had an election without a fault.

### Earlier commits

| run | requests/s | commit | late responses | second broker's worst, s |
| --- | --- | --- | --- | --- |
| D, twice | 100,000 | d54f12f | **10,278; 2,675** | 2.47; 2.07 |
| A | 150,000 | d54f12f | 0 | 0.37 |
| D, twice | 100,000 | 2ee83bd | **5,998; 1,430** | 2.34; 2.10 |
| D, initial heap 352 MiB | 100,000 | 2ee83bd | 0 | 1.58 |
| D with an outage of 8 s, heap 288 to 1000 MiB | 150,000 | 2ee83bd | 0 | 1.41 |
| The same, heap from 304 MiB, soft maximum 176 | 150,000 | 2ee83bd | **300** | 1.86 |
| D | 100,000 | 01ce358 | 0 | 1.24 |
| D | 150,000 | 01ce358 | **4,244** | 1.22 |
| B | 150,000 | 01ce358 | **43,960** | 2.95 |
| A | 150,000 | 01ce358 | **9,589** | 0.99 |
| B | 100,000 | 6625321 | 0 | 1.19 |
| D | 150,000 | 6625321 | **1,249** | 1.24 |

The second run of the first and third rows had a flight recording on three gateways. `chaos` passed all 80 completed runs
on d54f12f, 01ce358 and 6625321.

### Findings

| found by | symptom | cause | fix |
| --- | --- | --- | --- |
| Both checkers, run D | The late responses of a first outage survived two fixes. | The event loop stalled for 0.35 to 0.7 s, with no Java sample, while ZGC collected without a pause. The outage's queues need medium pages, and committing one of 32 MiB took 133 to 286 ms. Gateways with a larger heap committed none in the same run. The second check's guess, the journal, was wrong, and so was this check's first, unbounded work in one step. | A heap of 288 to 1000 MiB, which had not grown at the end of any later run, and a response after 1.1 s. |
| Simulation, seed 1427 | No leader after one corrupt report and one empty disk. | Three matchers downloaded the only recent snapshot, which was corrupt, again and again. | A member takes a snapshot when a peer needs a newer one. |
| Simulation, seed 14378 | About 200 committed entries were lost, after an old disk and a power loss of all nodes. | By the code, a restarted gateway took a recovering matcher's applied index for a commit, and so opened the recovery gate for a bare majority. | It ignores recovering matchers. |
| 22 leader faults at 30,000/s | Each took 130 to 199 ms instead of about 45. | A false election during the matchers' warm-up set the back-off from a timeout that jitter had raised, and its half-life is 300 s. Six of ten new clusters had a second election within about 2 s. | The back-off starts from the minimum timeout. The election remains. |

Any change shifts the seeds, so a later pass of 1427 or 14378 proves nothing; each fix has a unit test. f8dd191 passed all
100,000 seeds although it had the second defect.

The gap that had waited 31 s is fixed. While 4,000 sessions each asked for 500 messages, 16 gaps after a reconnection waited
0.26 s in the median and 1.6 s at most. A resend of a whole session in that period took up to 43 s.

### What was late at 150,000 requests/s after the last fix

| run | observation | cause |
| --- | --- | --- |
| D, twice | Nearly all late responses were in one shard. The machine that had taken sessions over carried 75,000 requests/s, and where examined its waits were 1.4 to 3.4 s before the outage began. In B and the second D it retransmitted up to 880 segments per 0.3 s, with 3 to 5 MB in its send queues; in B half of its CPU was idle. | Most likely the saturated tunnel, a stated limit. The late responses were not dated one by one. |
| B | The second broker's late responses came 3 to 7 s after the majority had returned, from gateways that were restarted in the outage. Their iterations took 0.9 to 1.5 s while their sessions logged on and resent. | Cold gateways under a logon storm. Not profiled. It is the product's delay, not the tunnel's. |
| A | For 5 s, with no fault active, one load machine's waits rose to 5.3 s. The other three and the second broker passed, and no gateway sent a pending notice. | Not proven. It points at that machine or its tunnel. |

With 48 gateways and 20,000 sessions, a cold cluster on 2ee83bd had 62 responses of up to 2.06 s in the preload, with 33,000
orders in flight and 30,000 retransmissions in 2 s.

### Changes to tests and checkers since 290afe7

These were read, not mutated.

| change | verdict |
| --- | --- |
| `recoversEveryReleasedEntryAfterPowerLoss` appends in 100 slices | As strict: same seeds, positions and assertions. Without the slices one write would release everything. It does not assert that any entry is unreleased at the power loss, so it could become trivial unnoticed. |
| `releasesABacklogOfManyChunksInOneWrite` | New coverage. |
| `abandonUnsettledRequests` stops at the newest answered request | Stricter: it excuses a subset of what it did. It still excuses the last requests of a session however old they are, and no test names it. |
| `OrderFlowTest` allows 12 s instead of 3 s for the wait to reach zero | It follows an intended change, and bounds the slope eight times more tightly. |

## Fourth check, on 93a3d81 to 9d469f4

By a model that had written none of the product, with the release archive, default settings, 4,000 sessions and
400,000 resting orders. Five matchers ran on five machines of 8 vCPUs.

| topology | gateways | load |
| --- | --- | --- |
| T1, as before | 12 on four machines of 8 vCPUs | Four machines of 8 vCPUs |
| T2, the venue's | 12 on twelve machines of 4 vCPUs | Eight machines of 4 vCPUs |

The tunnel had an idle round trip of 1.3 to 4.9 ms, and uses at most one core of each machine. Every machine sampled its
CPU, steal time, tunnel, retransmissions and socket queues twice a second. Runs A and B have the second check's faults.
In B a partition of the matchers into 2, 2 and 1 removes the majority, and brokers fail back after 10 s.

A new second broker of 36 sessions, on a machine of its own, checks what the second check's did, and also price-time
priority, status answers during the run, and that an order first seen in a resend is refused. It found each of seven
defects that were planted in a record. It was corrected twice after its first run: a replace to the same quantity loses
priority, as documented, and a request or Logon is excused if its gateway lost power before the response was due.

No run lost, duplicated or reordered an order or a report. **On the last commit, runs A and B had no violation. One later
run for the figures had 6 late responses, on a starved load machine.**

### The last commit, 9d469f4

Each of these runs was made once.

| run | requests/s | requests | result | worst first response: load, second broker, s |
| --- | --- | --- | --- | --- |
| A, T2 | 150,000 | 21 million | Both checkers passed. | 0.62, 0.56 |
| B, T2 | 150,000 | 22 million | Both passed. | 1.39, 1.35 |
| A, T1 | 100,000 | 14 million | Both passed. | 0.73, 0.37 |
| B, T1 | 100,000 | 19 million | Both passed. | 1.25, 1.22 |
| Simulation, seeds 1 to 100,000 | | | All passed. | |
| `chaos`, five matchers, 80 s, each alone on 8 cores | 5,000 | | Seeds 1 to 24 passed, 8 of them with TLS. | |

In A on T1 an election came just before the slow disk, which so hit a follower; on T2 it hit the leader. In B on T2 the
leader's machine was destroyed under load, but its replacement started after the load. On T1 it caught up in 67 s, 63 of
them under load.

### Figures on T2, 9d469f4

Times are in ms. A fault's wait is the worst from 0.3 s before it to 0.6 s after it, as median / max, and each victim had
caught up before the next fault. Only `holdfast check` ran. Each cell is one run, but the 8 kills come from two.

| requests/s | steady p50 / p99 / p99.9 | kills | pauses | partitions |
| --- | --- | --- | --- | --- |
| 30,000 | 14 / 31 / 48 | | | |
| 150,000 | 13 / 37 / 55 | 8: 141 / 248 | 18: 117 / 216 | 12: 119 / 185 |
| 30,000 on 44 gateways and 20,000 sessions | 16 / 58 / 117, faults included | 5: 57 / 106 | 5: 75 / 147 | |

The machines degraded during these runs: one matcher had 31% steal time in both runs of kills, and three machines were
lost for an unknown cause. One of those held 4 of the 48 gateways. These runs give no figure:

| run | why | observed |
| --- | --- | --- |
| 6 kills at 150,000/s | Not offered: a load machine had 34% steal time. | Passed; 128 / 502. |
| 4 kills at 150,000/s | Not offered: it had 56%. A matcher's machine was lost late in the run. | **6 late responses**; 233 / 457. |
| 5 kills at 150,000/s | A gateway's machine was lost without a reset. | Passed. The first two took 201 and 148. That gateway's brokers waited up to 76 s, for their heartbeat timeout, and then moved. |
| 3 kills at 150,000/s | Not offered: one generator lagged by 15 ms. | Passed; 143 / 172. |
| 250,000/s for 30 s | Not offered: a lag of 14 ms. | Passed; 24 / 117 / 153, with an election. |
| 300,000/s for 30 s, on 11 gateways | Not offered: a lag of 14 ms. | Passed, with 29,212 business rejects and two leader changes. |
| 48 gateways at 30,000/s | A gateway's machine was lost, and the run was ended at its time limit. | Not checked. |

So 150,000/s is the highest valid rate on this commit; 90d4988 held 300,000/s.

### Earlier commits

| run | requests/s | commit | late responses | worst first response: load, second broker, s |
| --- | --- | --- | --- | --- |
| B without the replacement, T2 | 150,000 | 93a3d81 | 0 | 1.23, not run |
| The same, T1 | 100,000 | 93a3d81 | 0 | 1.61, 1.27 |
| The same, T1 | 150,000 | 9817de4 | 0 | 1.71, 1.42 |
| A, T2; the slow disk hit a follower | 150,000 | 9817de4 | 0 | 1.00, 0.63 |
| B, T2; too long, so two matchers stopped on full disks as it ended | 150,000 | 17e91c0 | 0 | 1.32, 1.29 |
| Five leader kills, T2 | 150,000 | 6acc446 | 0 | 0.25, not run |
| B without the replacement, T1 | 150,000 | 340cd81 | **238** | 3.13, 1.31 |
| B, T2 | 150,000 | cd18a70 | 0 | 1.23, 1.18 |
| Three leader kills, 48 gateways, 20,000 sessions | 150,000 | cd18a70 | 0 | 0.79, 0.57 |
| Steady, T2; p50 68 ms, p99 399 ms | 300,000 | 90d4988 | 0 | 1.08, not run |

17e91c0 and 90d4988 each passed 100,000 seeds, and together 15 of 16 `chaos` runs. The third check's commit was not run
again, and its scripts are gone, so these passes do not measure what each fix gained.

### Findings

| symptom | cause | fix |
| --- | --- | --- |
| The 238 late responses, all in one shard, from seven gateways | That load machine's tunnel was at 100% of its core, with up to 2,600 retransmissions per 0.5 s and 3.6 MB of requests in its send queues. The examined gateway had empty queues. Such a tunnel is at 80% in steady state, so T1 does not carry 150,000/s. | None. |
| The 6 late responses, of up to 2.23 s, on one connection | That load machine had 56% steal time and 11,000 retransmissions in the run; the other seven had at most 43. The gateway had empty queues and sent no notice. There is no packet trace. | None. The machine was replaced. |
| A restarted gateway responded after 1.69 s | Three cold JVMs left 2 to 6% of their machine idle, while single compilations took up to 535 ms and busy sessions resent their requests. | A gateway warm-up. In the next such run none took over 1.4 s in its first seconds. |
| `chaos` seed 1 on 90d4988 could not start a gateway | These machines' ephemeral ports start at 16,384, and the status poll connected to itself on the gateway's port. | Ports below 16,384. The last runs passed `--base-port`, so they do not test that. |
| A snapshot downloads at 60 to 80 MB/s | Not the download's window, which was this check's first guess: with 2 MiB, the donor's TCP send queue held it all. | The larger window was reverted. |
| Elections without a fault: up to eight in a new cluster's first seconds, and up to two in most runs with leader faults | The 10 ms minimum timeout is within these machines' jitter. No node logged a stall for them. | None. |
| A killed matcher needs 8 to 35 s or more to catch up at 150,000/s, and a replaced one 58 to 104 s | Not profiled. | None. |

Not checked: the systemd units, because these machines do not run systemd; TLS between machines; 2 million resting orders.

### Changes to tests and checkers since e6d3f96

These were read, not mutated.

| change | verdict |
| --- | --- |
| A request without a response on its connection is timed until the last message there | Stricter, and it closes an old blind spot. A gateway that sends nothing more before the close is still not timed; this check dated those cases, and each followed a gateway's power loss or the loss of its machine. |
| `sendsNoNoticeOnOrderThatIsNotLoaded` moved to a scripted scenario | Stricter: 100,000 open orders must now pass where 60,000 were expected to be late. It still asserts the documented exception, for a Logon that takes 2.5 s. |
| The matching property test compares orders with an unreported bulk cancel in full | Stricter. |
| `recoversEveryReleasedEntryAfterPowerLoss` asserts that some entries are released and some are not | Stricter. |
| Late reports, the order table, the scheduled reset, the spin policy and the gateway warm-up | New coverage. |
| Shared fixtures for commands, sessions and tasks | As strict: no seed, limit or assertion changed. |

## Fifth check, on 5a64bb3 to 330e1fc

By a model that had written none of the product, after the changes to storage, versions, clocks and the FIX rules. It ran
1 to 7 matchers and up to two gateways as real processes, on one overloaded machine, with the C1 compiler and mostly the
serial collector. So it gives no speed figure. A preloaded library hung or failed fsync and shifted clocks.

Its own FIX client recorded every message. After a fault, the record was checked for unique IDs, gaps, the order of reports,
both sides of each trade, equal bodies in a full resend and each order's status. Under load, at about 300 requests/s, it was
also checked for price-time priority, one outcome per request and the 2 s limit.

| area | cases |
| --- | --- |
| Damage | Flipped bits and short or missing files, on one or all matchers, with one copy left or none |
| Versions | Unknown versions of four formats; data of e4be452 after a stop, a crash and a held cancel |
| Machines | An edited matcher list, hung disks, EIO, a clock that is three days off, flipped bits on a link |
| Brokers | Each FIX case that e4be452 fails, held cancels, moves, and small floods |
| Operators | `apply-config`, repeated closes, stopping a firm, `local`, `status` and `/ready` |

**No run lost, duplicated or reordered an order or a report while one copy of it was left.** 860c5fc passed 171 of all 174
checks, and 330e1fc 62 of the 63 that were repeated. The worst first response under load was 1.41 s. As a control, e4be452
failed 44 of the 45 checks that it was given, a few of them before the step that they are for.

### Findings

| symptom | state at 330e1fc |
| --- | --- |
| Twice, a matcher's first snapshot was not logged as finished within 20 s. It kept serving. In the one case examined, the image was written and its peers took their turns, which points at the checkpoint. | **Cause unknown.** It did not recur in 168 further new clusters or 1,300 further snapshots. |
| A cluster of one restarts empty if its data is from e4be452, has no snapshot and has lost `raft/`. | Such a directory looks newly formatted. It now logs a warning. |
| A node on an empty directory records the matcher count of a wrong `cluster.toml`, and then refuses the right one. | Not fixed. |

### Where a bare majority waits

In each case a majority of the matchers was killed, and only enough for a bare majority restarted. Every wait ended without
loss once the other nodes were started, and `status` named an absent matcher. These waits count as passes above, because
[the recovery gate](../decisions/recovery-gate.md) needs them to survive an old disk.

| case | e4be452 | 860c5fc |
| --- | --- | --- |
| All gateways keep running | serves | serves |
| A gateway restarts a second or more into the outage | serves | serves; it waited until this check found that |
| A gateway is killed with the matchers, and restarts | serves | **waits** |
| A gateway restarts on an empty disk | serves | **waits** |
| Every node is killed; two of three matchers and all gateways restart | serves | **waits** |
| All three matchers are killed, two restart, and a gateway is dead | serves | **waits** |
| A matcher survives, and a gateway is dead or paused | waits | waits |
| The restarted matcher has an empty disk | waits | waits |

### Changes to tests and checkers since e4be452

These were read, not mutated. Changes that are not listed are as strict or stricter.

| change | verdict |
| --- | --- |
| Tests that expected a matcher to erase damaged data now expect a repair or a stop | They follow the new rules. `ReportDeliveryTest` allows 3 s for a repair that used to precede the install. |
| `restartsTwoOfThreeMembersWithoutGateways` now expects a wait | Stricter on safety. The liveness that it held is gone, as the table above shows. |
| After a move, reset or lost disk, a held cancel or a refusal may be answered out of order | **Looser**, since any node's copy may reach the log first. |
| The simulation counts a gateway's crash within 2 s of a full or failing disk as a lost disk | **Looser**: a full disk used to require exact numbering. |
| The simulation reuses ClOrdIDs in 57% of the seeds instead of 88% | **Less coverage**, in exchange for seeds that close the day. |
| With no retention and two closes, the simulation ignores gap-filled reports and skipped leases | A blind spot in new seeds only. |
| `SnapshotTest` accepts report segments beyond the snapshot | It follows the rule that a possible last copy stays. |
| File faults were off in the simulation, the engine was fuzzed only under version 1, and a gap-filled 380=0 was excused | Temporary, and all restored. |

Not checked: the venue's size and rate, power loss, partitions, TLS, full disks, a rolling upgrade, and Philadelphia itself,
whose gap handling the client imitated.

## Sixth check, on 5f29c4c to 8a5e313

By a model that had written none of the product, after the changes to held cancels, the recovery gate, the handover rule,
the matcher's threads and compression. It ran real processes on one overloaded machine, so it gives no speed figure.
The only checker was that of `holdfast load`. Outside `demo` and `chaos`, a cluster had two gateways and 20 sessions.

| run | requests/s | commit | result |
| --- | --- | --- | --- |
| `demo` on 2 cores | 1,000 | 5f29c4c | Passed. |
| 3 matchers on 2 cores: the leader killed, paused and emptied; a majority killed and restarted; a gateway killed and one emptied; `local down` and `local up` | 300 | 5f29c4c | Passed. No matcher fault ended a session. One session's audit trail was compared across the restart, and was identical. |
| The same with 1 matcher, which was not emptied | 300 | 5f29c4c | Passed. |
| The same with 7 matchers | 300 | 5f29c4c | Passed, but the load ended before the majority loss and the gateway faults were over. |
| 7 matchers again, with a longer load on other cores | 300 | d850b22 | Passed, with every fault under load. |
| The upgrade below, under the new `holdfast load` | 1,000 | 5f29c4c | **13 violations**: see the findings. The load ended before the rollback and one outage. |
| The upgrade under the `holdfast load` of fbf729a, with the last gateway killed and upgraded during an outage; then an outage under the new one | 1,000 | d850b22 | Passed. Only the drain and the gateway's kill ended sessions. |
| `chaos` for 2 minutes, seed 31 | 1,000 | 5f29c4c | Passed. |
| Seed 32, with TLS | 1,000 | 5f29c4c | No violation, but **exit code 1**: see the findings. |
| Seed 33, with TLS and every kind of episode | 1,000 | 8a5e313 | Passed. |

The upgrade took three matchers of fbf729a, with snapshots and an outage behind them, through a rolling restart. While the
releases were mixed, a leader of each was killed, an empty matcher of each downloaded a snapshot from the other, one matcher
was rolled back, and the majority was paused. Eight operator commands of each release succeeded before and after the
activation of cluster version 3. After it, a matcher of fbf729a stopped on its snapshot, and the new release opened that
directory again.

### Findings

| symptom | cause | state |
| --- | --- | --- |
| `ORDER_LOST` 13 times: a status request by the ClOrdID of a replace that got 380=4 was answered as an unknown order. | Each refusal came under cluster version 2, whose log does not record it, also if the gateway is new. A cluster of fbf729a alone gave 10 in one outage. No refusal under version 3 did. | Not changed. The changelog says so. |
| `chaos` failed its `upgrade` episode, although the rolled-back matcher had stopped as it must. | The matcher had a snapshot from after the activation, so it stopped with another message than the one that `chaos` expects. | `chaos` accepts both, as the simulation's `StopCause` does. Another model reviewed the change: it still requires a stop for an unknown version. A repeat of the seed passed, but stopped on the log entry. |
| The version tables of `docs/architecture.md` lacked cluster version 3, and gave 2 for three formats that are at 3. | | Corrected. |

Not checked: the venue's size and rate, power loss, separate machines, price-time priority, and an upgrade with TLS or five matchers.

## Seventh check, on fd08f16 to ddc9e11

By a model that had written none of the product, after the changes to credentials, trading controls, records, the cost model,
the gateway's order table and the snapshots. It then wrote the one fix below, which nobody else has checked. It ran real processes
on one shared machine, with a new FIX client and checker in Python, of six sessions at about 50 requests/s each.

| promise | checked in the record |
| --- | --- |
| P1 | A final status request for every acknowledged order agrees with its last report. |
| P2 | Each request has one outcome, none executes after 380=4, an ExecID repeats only with 97=Y, and each trade has two equal sides. |
| P3 | Each request has a response, within 2 s if its connection lasted. One matcher's failure causes no reject, notice or Logout. |
| P4 | No number is reused, no gap opens within a connection, and each order's CumQty adds up from report to report. |
| P5 | A resend from 1 gives each message with its original body. |

| run | commits | result |
| --- | --- | --- |
| Default settings on four loopback hosts, from a copied directory: `local`, `format` and foreground nodes, an old and an absent data directory, an edited `sessions.csv`, cancel-on-disconnect after SIGTERM and SIGKILL, an outage right after a Logon | fd08f16, 98f16ce | **One fault**, below. `status` took 1.4 to 1.6 s with paused matchers. |
| One session alone, at 50,000 orders/s for 8 s | fd08f16, 98f16ce | All were acknowledged and filled, with no backlog at the end. |
| `demo` on 2 cores that other processes also used | fd08f16, 98f16ce | Passed, but printed `NOT OFFERED`: the generator's lag had a p99 of 13 and 23 ms. |
| A rolling upgrade from fbf729a, with three leader kills before the activation and one after it, then a close, an export and a restart of all nodes | fd08f16, 3651b97, ddc9e11 | Passed. The export equalled the fills. |
| The production configuration: a killed and a paused leader, an emptied follower, a drain, a kill switch with a leader kill, a killed gateway, an outage in which a gateway lost its disk, a backup and a restore | fd08f16, 98f16ce, 3651b97, ddc9e11 | Passed, with a worst response of 1.44 s. The venue-wide drop copy and the export were complete. |
| The venue's size beside `holdfast load` at 150,000/s: a killed and a paused leader, a drain and a killed gateway | 98f16ce | Both checkers passed. The worst response on the six sessions was 102 ms. |

### Findings

| symptom | cause | state |
| --- | --- | --- |
| An order with 12 Parties got a Reject. | Routing and regulatory fields share 240 bytes. | It is accepted with the parties that fit, and [marked as truncated](../decisions/trading-controls.md#regulatory-fields). Keeping all needs a new store format. |
| The three upgrades refused 0, 2 and 3 orders. | The last three were resent after the drain of a gateway that still ran fbf729a. The other two were not examined. | Not changed. No drain of a new gateway refused one in the production runs. |
| After a gateway's kill, a resend gap-filled reports that had been repeated with 97=Y. After the loss of its disk it also gap-filled uncommitted BusinessMessageRejects, and the resent requests were refused again. | The checker is stricter than the interface, which allows each of these. | No fault. |

Runs that failed through two faults of the client were discarded: it parsed its input repeatedly, and it connected too long before its Logon.

Not checked: power loss, partitions, separate machines, TLS, storage limits, floods, roles and key replacement, price-time
priority, dictionary validation, and the calendar's open and close.
