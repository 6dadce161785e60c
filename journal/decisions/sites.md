# Sites, isolation and the retirement of a site

## Problem

A model's test of release 0.3.0 with 2+2+1 matchers showed three faults. A gateway that was cut off kept its brokers for as long as the test ran, and only held
their cancels while their orders filled at the other site. Stock QuickFIX/J never left a stopped gateway. After a site's loss, the restart of one survivor
stopped the venue until `confirm-disks`, because the recovery gate waited for the lost gateways.

## Where a site is known

| option | outcome |
| --- | --- |
| In the log | It needs cluster version 5, and a gateway needs its site exactly when it has no leader. |
| In each handshake | Every node would know a later node's site at once. It changes the handshake for a value that only steers policy. |
| In `cluster.toml` | Chosen. No safety rule depends on it, so nodes may disagree during a rolling restart. The cost is that a node learns a later node's site only at its next start. |

"The next gateway at another site" would give all six gateways of a block one backup. Each gateway therefore skips as many candidates as there are gateways of its own
site directly after it. Without sites, and with alternating ones, that is still the next gateway, so existing rows of `brokers.csv` stay right.

## The leader's site

A leader at the third site costs each order a second round trip of 2.5 ms. The latency rule needs a factor of two plus 10 ms, so it never acts on that. A fixed penalty in the
estimate would have to exceed the hysteresis, and would then also delay the transfer *to* that matcher when it is the only fast one. `SitePreference` is a rule of its own
instead, which acts only if no other rule would transfer back. When only the third site reaches both others, it keeps the leadership.

## Isolation

The interface fixes the rule. What was open is how a gateway knows that a leader serves others.

| option | outcome |
| --- | --- |
| A follower's applied index advances | The leader's own entries advance it too. |
| Each gateway announces its state | The last announcement of a paused gateway stays valid until its link times out, and it adds traffic to every cluster. |
| A gateway without a leader asks, every 100 ms | Chosen. It costs nothing while there is a leader. |
| It also asks the followers | Not built. It matters only if a gateway reaches a follower at another site but no gateway that has a leader, and that follower cannot take over. |

Acting on the first answer would log sessions out at the end of every long outage, because the gateways reach the new leader up to a redial apart. So the cause must hold for 2 s.
A link times out after 2 s, so both fit in the default of 5 s. A pause of the gateway counts for at most 250 ms.

The first texts of the Logout exceeded the 63 characters that a session's Text can have, which the simulation found as an exception.

With real processes, nftables in a network namespace and a load average above 100, two QuickFIX/J 2.3.1 sessions with `ReconnectInterval=1` got the Logout after 6.2 s and
an accepted order at the other site after 9.0 and 9.4 s (one run). The engine's own timer takes three ticks of that: the refused attempt, the connection and the Logon.

Scenario tests that keep a broker at a cut-off gateway now [turn isolation off](../reviews/sites-test-changes.md).

## The watchdog

A thread in the process cannot end one that is stopped or stuck in the kernel, and a timer unit that polls `/health` needs a metrics port. So the unit uses `WatchdogSec`. The JDK has no Unix
datagram sockets, so the node calls `sd_notify` of libsystemd. The notifying thread only checks that the event loop has run, which keeps the system call off that loop.
`WatchdogTest` receives the notifications itself. The unit has not run under a real systemd.

## Retirement

| option | outcome |
| --- | --- |
| A committed entry | It needs cluster version 5, whose activation the lost site blocks. A stale disk would forget it, and gateways have no log. |
| A second vector beside the [generations](fencing.md) | It changes the handshake and the identity file, and needs a rule for merging the two. |
| An odd generation | Chosen. It only rises, travels with the fence, and a replacement ends it by being higher. |

Retiring the gateways alone lets a survivor restart while the other gateways keep running. It does not if a whole surviving site loses power, because a restarted gateway is no witness.
So the gate counts a retired matcher as present. That is safe only if the retired disk holds nothing that one stale disk could take with it: an entry may have been on
{0, 1, 2} alone when 0 and 1 were lost. The command therefore has two steps. It fences with an even generation, waits until a quorum of the others in the leader's term
has stored every committed entry, and only then raises the generation to the odd one. Every later entry is on a quorum without the retired matchers too. A later replacement is known to a quorum, and
so to one of the members whose presence the rule requires.

`FencingModel` does not cover the retirement. The site seeds do, and `SiteRetirementScenarioTest` has the stale disk.

What a cut-off site held is lost with it. In the run above, the load's brokers gap-filled a quarter of their resends, and the checker reported 628 cancels with a pending notice and no outcome after the
retirement. Letting a retired gateway forward them on its return would apply cancels that are hours old, from a node whose key is revoked.

## The move of 2,000 sessions

[Performance](../../docs/performance.md#the-loss-of-a-site) has the figures, which miss the target of 2 s. A third run ended early, because the scenario's own
leadership transfer was refused; it now retries. The scenario has since counted from the first Logon at a backup, which comes about 0.25 s after the kill.

One gateway's share (333 sessions, 166,000 orders, 5,000 requests/s) on a busy machine took 1.3 to 1.5 s:

| after the first connection | what happens |
| --- | --- |
| 0.32 s | The first Logon reply. The poll for held cancels has waited 250 ms for the lost matchers, as it does until they are retired. |
| 0.8 s | Nine in ten sessions have their reply. A gateway has 32 Logons in flight. |
| 1.2 s | The last reply, presumably that of the session with the most orders, whose pages are fetched one after another, every second one from the third site. |

At the venue's size and 150,000 requests/s (adb43be0, one run, 3% of steal time), the Logon replies came 1.1 s after the kill at the earliest, 2.0 s at the median, 2.9 s at the
90th percentile and 4.5 s at the latest. The last gap closed 0.16 s after that. So the Logons dominated, which led to
[the preload](takeover-preload.md).

Sixteen instead of four fetches in flight gave 1.39 s against 1.50 s, one run each, and were not kept. Not tried: no wait for a matcher whose link has been closed
for seconds, and a preference for the replicas of the gateway's own site.
