# Independent check of the promises of 0.4.0

A model that wrote none of the product ran unchanged builds as separate processes. **No run lost an accepted order, executed one twice, or filled one wrongly.**
It found three smaller faults, and one lead that a test confirmed. Three of the four are fixed.

The machine was shared, mostly with a load average of 50 to 190 on 32 cores, and the nodes ran with the C1 compiler only. So the 2 s of P3 were not checked as a limit.

## Method

| check | load | compared with |
| --- | --- | --- |
| The record | 20 FIX sessions send 300 to 600 random requests a second, reuse ClOrdIDs, move, reset, resend and stall. Nodes are killed, paused, emptied and cut off. | An earlier tester's reference book and stream checker, the drop copies, exports and audits |
| The market | Eight sessions send every order type to four instruments, with both bands, self-trade prevention and a daily limit. The operator changes phases, cancels orders and trades, adjusts and closes. The leader is killed, paused and emptied. | A new model, written from the manual after a reading of the engine: every report, `book`, the exported trades, and the levels, trades and indicative prices of two FIX subscribers |
| Sites | The record, with each of 2+2+1 matchers and four gateways in its own network namespace. A TUN switch adds a round trip of 2.5 ms between sites. | As the record |

The record's checker was changed in these ways. It dates a close by its log time, because an export interleaves the days of one date; the old rule gave false differences around
a close, like those that the [previous check](feeds-overload-history-and-sites-check.md) left unresolved. A replace with 380=4 uses up its ClOrdID. It accepts an isolated gateway's Logout, and
lists an audit in doubt and a documented overtaking as notes. After the first two changes it caught 18 of 19 planted errors; it excused the last because that gateway's disk had been emptied.

## The promises

On 93a81690, unless a row names another commit.

| promise | record | result |
| --- | --- | --- |
| P1: an accepted order survives | 65,000 requests with killed and paused majorities; 29,000 with ten site faults | Holds |
| P2: a ClOrdID executes once, an ExecID is unique, and 380=4 never executes | The same, and 1,129 duplicates of old ClOrdIDs with 320,000 evicted orders and 18 leader faults | Holds |
| P3: no logout or reject at a leader change, and no request is lost | The same | Holds. One notice was wrong: see the finds. |
| P4: no gap, no reused number, reports in match order, price and time priority | The same, and the market's 27,000 requests | Holds |
| P5: a session survives its gateway, a resend has every report, and a status is true | The same, with a full resend and a status sweep at the end | Holds |
| A rolling upgrade from 0.3.0, with one rollback | 80,000 requests, and three faults afterwards | Holds, with no reject or notice during the upgrade. Two upgrades to earlier commits held with a fault after each step. |

A shorter repeat on 4bd6b9ac, after the last change of the code, found no violation: a record of 48,000 requests with nine episodes of faults, a rolling upgrade
under 33,000 requests with no reject or notice before its end, and the market with 10,000 requests and nine leader faults.

## Sites with delay

| row | commit | result |
| --- | --- | --- |
| The leader's site is lost silently | 5af93752 | 11 losses, 9 s after the previous one had healed, with a failure timeout of 8 ms and a quiet machine: the other sessions' worst wait was 10 to 46 ms, with no refusal. They sent only about 55 orders a second, so a wait can be 20 ms longer than seen. |
| The same, within 2 s of the site's return | 93a81690 | In 3 of 11 losses, orders waited 0.2 to 0.3 s when cancel-on-disconnect fired, 3 s later. That fits the known issue of a gateway that is lost just after an outage. |
| Its sessions move; a site is cut off or killed | 93a81690 | P1 to P5 hold. |
| A survivor restarts after `retire-site` | b91df8d7 | It resumed by itself, twice. |
| The site returns before or after its replacement | b91df8d7 | Its matchers stopped as fenced. Only the earlier return was under load, with no refusal. |
| A standby 20 ms away is promoted | 60a54d91 | Twice, with one session: cancels worked after 5.6 s, one order was lost, and `last-reports.csv` had the exact boundary. |
| A request throws on every replica | 60a54d91, patched to throw | Six quarantines took 4.5 to 9.6 s, four of them with two matchers cut off. Nothing was lost. A promotion and a restore afterwards kept the refusal. |

## Finds

| find | takes | state |
| --- | --- | --- |
| `close-day` after the scheduled close expired the next date's good-till-date orders. | Plain use | Fixed in c59f79c8; the script passes. |
| An operator's auction uncrossed outside the opening hours, after `--duration` or `phase continuous`. | Plain use | Fixed in 87af60c3; on 5af93752 nothing traded while the venue was closed. |
| A shed replace of a shed order led to a later order with that order's ClOrdID. Seen once, and not in directed attempts; an engine test confirmed it. | An overload, a retry with the same ClOrdID, and probably a gateway's crash | Fixed in e517ac99 |
| A pending notice describes a live order, and its outcome is "Unknown order". | Two outages, and a duplicate ClOrdID | **Open** |

The last one, on one connection:

1. In an outage, cancel A of an unknown order gets a notice. Replace R names A, and gets 380=4, which uses R up.
2. After the outage A gets its outcome. By the code, `OrderTable.putOrder` takes A's earlier record for one that a close has freed, and forgets R.
3. In the next outage, a cancel of a live order reuses R. A cancel that names R gets that order's notice, and then "Unknown order".

It repeats in every run, and not if R names no cancel.

## Attempts that found nothing

| area | attempts |
| --- | --- |
| The market's model | Six runs with 185,000 requests, 230 uncrosses and 110 leader faults; three of them with evictions, and two with subscribers |
| A large uncross | Twice 150,000 orders and 96,000 trades, just after a mass cancel. The leader, or every matcher, was killed at the first fill. |
| An auction that ends in an outage | A held cancel, cancel-on-disconnect and a lost gateway each came before the uncross. |
| Load shedding | Two records on interpreted matchers, overloaded by orders, with leader and gateway faults |
| The preload of a silent gateway's sessions | Two records with an outage just after each of 14 takeovers, and 7,300 notices |

## Reports that were set aside

| report | reason |
| --- | --- |
| After a move, a resent cancel had a notice and then "Unknown order" | It named a request whose only records were cut off. The known issues state that for a replace with 380=4; once it was a held cancel, which later cancelled the order. |
| A report that no broker got, and audit numbers that none got | They were written while the site was unreachable. The report was then waived by 141=Y. |
| Cancels without a notice in an outage | They named a ClOrdID that was just used again, which is a known issue. |
| A site's loss caused refusals in one run | Event loops were stalling for 0.3 to 1 s before the fault. |

## Not tried

- The order-by-order feed, FIX 4.2 and 5.0, and MiFID fields with the new order types.
- Tick tables, delisting and the calendar's auctions under random load.
- Disk faults, and a compression from memory beside `firms purge`.
- Stock QuickFIX/J at a site that is cut off, with delay, and any run at 150,000 requests a second.
