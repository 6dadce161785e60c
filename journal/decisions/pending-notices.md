# Pending notices after a Logon

## Problem

A pending notice repeats the quantities of the order's last report. A gateway learns them from the reports that it
sends, and loaded the orders of earlier connections in the background after the Logon reply: one page of 180 every 2 ms,
so about 3 s for the 170,000 orders of a gateway. A notice in that window had 14=0 and 151=0 for an open order, which is
a wrong answer. The checker excused it if the outage began within 0.4 s of the Logon, but had to guess that time from
the arrival of the last report. In seed 21297 a resend delayed that report, and the guess was wrong.

## Options

A gateway that is cut off from every matcher knows only what it loaded before. So one of three things must give: the
time of the Logon reply, the 2 s limit, or the truth of the notice.

| option | verdict |
| --- | --- |
| Fetch the one order when its notice is due | Works without a majority, but not for a gateway that is cut off. |
| Keep the cache across connections | Does not help after a restart or a move. |
| Mirror the sessions for which a gateway is the backup | Doubles the report traffic and the cache, and does not help after a restart. |
| Disconnect instead of sending the notice | Truthful, but sessions must stay logged on through an outage. |
| Hold the Logon reply until the orders are loaded | Keeps every promise: a Logon may already wait, and is closed without a majority. Unbounded for a huge session. |

## Choice

The reply is held, and the load has four pages in flight without a pause. The wait is bounded at 16,384 orders, or 92
round trips. Beyond it, a request on an order that is not loaded yet is held without a notice: late.
The checker has no allowance any more, not even its older one for every notice after a move or a reset.

Two more ways to a wrong notice were found by reading:

- A replica may be ahead of the reports sent, so its list lacks an order that the broker still sees as open. Each page
  now names the replica's last report, and the reply also waits until that report is queued behind it.
- The list left out orders behind a cancel barrier, whose cancels were not reported yet. It now includes them.

## Cost

`bench gateway-takeover --rate 30000`, 2 million resting orders, run alternately on 32 cores that other work kept at a
load of 30 to 60, so the figures are high and noisy. Seconds until a gateway's sessions are gap-free at the backup:

| version | median / max of each run |
| --- | --- |
| Reply at once | 0.40 / 0.71, 0.53 / 0.68 |
| Reply held, 4 pages in flight | 0.90 / 1.52, 0.64 / 1.73 |
| Reply held, 16 pages in flight | 0.71 / 1.33 |

Sixteen pages gain nothing clear, so it stays at four. The slowest session is probably the largest, whose 92 round
trips are serial; a lower bound on the orders would shorten that and widen the stated limit.

With this change and the fix for seed 67902, seeds 1 to 100,000 of the simulation pass.

## Late responses after a Logon

On separate machines, a busy session that logged on after a long outage had 395 responses later than 2 s. Three rules each
allowed that, and each now has a scenario in `LateReportScenarioTest` or `OutageAfterLogonScenarioTest` that fails without its fix.

| rule | why it was wrong | now |
| --- | --- | --- |
| The reply waits for at most 16,384 orders and 128 KiB of reports. | The busiest session has 90,000 orders, and 128 KiB is 60 ms of its reports. The limit was the normal case for it. | The limits are 2.5 s and 8 MiB. A page holds about 400 orders instead of 180. |
| A committed request needs no notice if its session's reports were paused since it arrived. | The gateway's own resend or held Logon reply causes such a pause, and so does one burst that fills the socket. | Only a socket that is full most of the time excuses it. |
| New messages wait 1 s behind a resend. | A notice is due after 1.1 s, and the sum exceeds 2 s. | 0.6 s |

A limit of 5 s came first. But a broker that gives up on its Logon starts the load again at another gateway, and the load
generator's brokers do so after 3 s.
