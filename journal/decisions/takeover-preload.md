# Moving a lost site's sessions

After the silent loss of a site, 2,000 sessions log on at six gateways within 0.6 s, and resend what they wrote into their dead connections: 4.5 s of traffic at HeartBtInt=2.
The target is that all trade again within 2 s of the first Logon. Each row is one run at 150,000 requests/s on [separate machines](../measurements/where-the-time-goes.md), and adds to the row above.
Times are in s from the first connection, for half, 90% and the last of the sessions.

| change | Logon reply | a new request is answered | the other sessions' worst wait | what limited it |
| --- | --- | --- | --- | --- |
| None | 1.9 / 3.3 / 9.2 | 2.1 / 3.6 / 9.8 | 0.5 | Each gateway fetched 166,000 open orders, four pages at a time. After 3 s a broker gives up, and tries the lost address for 5 s. |
| The backup preloads the orders | 1.1 / 1.6 / 2.1 | 1.7 / 2.8 / 5.5 | 1.8 | The busiest sessions' input. Three gateways missed the 2 s of a response. |
| The lost gateways' window goes to the others | 1.3 / 2.2 / 16 | 1.9 / 3.5 / 17 | 1.3, and 4.5 at one with 52% of steal time | The same. The wait was before the window, so this gained nothing by itself. |
| More input turns in a busy iteration | 1.2 / 1.9 / 14 | 1.9 / 2.6 / 8.7 | 0.4, and 1.0 at one with 40% | 32 Logons in flight, two commits of 40 ms each. At the slow gateway some timed out. No violation. |
| 128 Logons and 8 resend fetches in flight | 0.8 / 1.0 / 1.4 | 1.3 / 1.8 / 3.6 | 1.2 | The gateways' one thread. One missed the 2 s of a response for its busiest session. |

The release has 64 Logons in flight, because fewer spread the resends and more avoid the timeouts. [Performance](../../docs/performance.md#the-loss-of-a-site) has its figures.

## The preload

Faster fetches could not reach the target: by estimate, listing 1.5 million orders and ClOrdIDs takes 2 s of the two followers' match threads, which also apply the live load. But a silent loss gives
notice, because brokers wait for a heartbeat timeout. After 0.5 s of a gateway's silence, the leader sends its sessions' states to its backup, which then [preloads](gateway-maintenance.md) them as
for a drain. That took 2 to 4 s. The leader repeats the states every second, and a preload ends 5 s after the last, so no message has to end it. After a crash the brokers are faster than the preload,
and their Logons wait as before.

A refused replace adds a ClOrdID without a report, so a preload can miss it. The drain's rule was to count the local messages in between. That fails here: the takeover skips a lease, and other nodes
forward the lost gateway's refusals without their records. Now each page names its replica's log index, and the Logon's grant the index of the session's last refusal. That rule replaces the count, and also
keeps a drain's preload valid across a heartbeat. `TakeoverPreloadScenarioTest` and `DrainScenarioTest` each write a false notice without it.

## Input turns

A gateway at 25,000 requests/s uses its whole thread, because each iteration reads and writes every socket that is ready, and a longer iteration finds more. Iterations took about 10 ms. A socket with a
backlog shared 16 turns of 14 requests with all others that had one, which was less than the busiest session's own rate. A profile showed 5% of the thread in those turns, although they are its cheapest
work per request. The turns now grow with the iteration's reads, up to four for each such socket, so a single flooding session gets no more than before.

## Gap fills

With two fetches in flight, sessions became gap-free at about 60 a second on a busy gateway, which is two per round trip through its loop.

## What stands in the way

A gateway answers about 45,000 requests/s on these machines, and 25,000 of those are live. So 56,000 resent ones take 2.8 s, and the busiest session finishes last. A second thread in the gateway, or
more gateways at each site, would shorten that. The first 0.25 s go to the poll for held cancels, which waits for the lost matchers.
