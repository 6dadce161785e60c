# Limits that are weaker than the requirements

A model that read the manual listed 15 such limits. Another compared them with the later fixes, their tests and the
[guarantees](../../docs/guarantees.md), and ran nothing. The last two columns are the two lists of the [known issues](../../docs/known-issues.md).

| # | limit | fixed | known issue | by design, and why |
| --- | --- | --- | --- | --- |
| 1 | An order in doubt gets only a notice within 2 s | | | A refusal could be false. |
| 2 | Responses can take over 2 s | [A cold gateway's refusals](bug-104-cold-gateway-refuses-orders.md); the delay after [one sweep](bug-106-slowly-read-session-is-late.md) | A firm above its fair share | Overload, a cold gateway and packet loss: a gateway answers only what reaches it, at the speed of its CPU. |
| 3 | No notice, or a wrong one | [With any matcher in reach](bug-067-no-notice-for-unloaded-order.md), an order is fetched. Notices for [the previous day](bug-063-notice-of-previous-day.md) and [a PossResend](bug-064-notice-of-possible-resend.md) are right. | No reachable matcher knows the order; [a ClOrdID used twice](bug-066-notice-of-another-order.md) | |
| 4 | A restricted firm's cancels wait, and its refusals fill the disks | [Both](bug-033-refusals-fill-the-disks.md) | The fix's unstored answers | |
| 5 | A bare majority needs an operator or every gateway | | | It cannot tell an old disk from a current one. [A first start](bug-022-one-old-disk.md) now waits too. |
| 6 | A restored gateway image reuses numbers | [An image from within an outage](bug-068-restored-gateway-image.md) | An image from its start; repeats without 97=Y after a later one | |
| 7 | A held cancel is lost with its disks | It gets [a copy on any node in reach](bug-020-held-cancel-without-a-copy.md). | No node was in reach | Every disk with a copy is lost: without a majority it cannot be committed. |
| 8 | Any request with a notice can be overtaken | [Without a Logon](bug-071-overtaking-without-a-logon.md) | A damaged journal | At a Logon, also the refusal of an order or replace: a Logon cannot wait for a dead node. |
| 9 | Sessions end at the lease; heartbeats stop on a failed disk | The lease [covers the busiest session](bug-109-takeover-skips-lease.md) for ten minutes. | That gateway stops after the outage | Both: a number beyond the lease, or on no disk, could be used again. |
| 10 | Rejects after one leader failure | A cold gateway's | [Those after an outage](bug-105-refusals-outlast-an-outage.md) | Failures add up until a matcher has caught up, because it cannot acknowledge before that. |
| 11 | A takeover skips millions of numbers; Logons wait for copies | One gap fill passes the skip. [Later copies](bug-036-logon-starved-by-copies.md) starve no Logon. | The skip, which grew to 5,000,000 | The wait: held cancels must precede the session's next request. |
| 12 | Resends omit messages | A scheduled reset [waives only confirmed reports](bug-partition-at-scheduled-reset.md). | Unstored answers | Expired days and purged answers: storage is finite. Reports written before 141=Y: the broker gave up their numbers. |
| 13 | A close frees ClOrdIDs; a throttled status request is refused | | | Memory is finite, and so is the engine's time. |
| 14 | A forced recovery repeats IDs | [Beside an older release, and with a slow leader's clock](bug-070-forced-recovery-repeats-ids.md) | | The operator's clock is behind too: only clocks outlast the lost disks. |
| 15 | A refused Logon takes a number; `set-sequence` repeats reports | The Logout [shared its number](bug-069-logout-and-logon-share-number.md) with the next reply. | | The broker's engine counts that Logout, and the interface now says so. A report that may not have arrived is repeated, so that it is not lost. |
