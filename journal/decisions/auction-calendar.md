# Scheduled and volatility auctions

## The start

A first plan had the leader propose an entry that starts the auction. But the venue opens by the log time, so the orders of the
first entry after 07:50 would trade continuously before that command. The start is therefore a function of the log time too. It visits the
instruments in resumable steps before the entry's commands, and before the venue opens, so the feeds never show a continuous phase in between.

## The random end

| option | verdict |
| --- | --- |
| A hash of replicated state | Whoever has a learner or a backup can compute it. |
| The leader commits the drawn time at the start | It is then in every log and snapshot for minutes, and in `instruments list`. |
| **The leader keeps it, and commits `EndScheduledAuction` when it has come** | Chosen. A new leader draws again from the time that is left. |

Many venues extend an auction beyond its scheduled end. Here the random part comes before it, so that the calendar's hours stay an upper bound:
`close_time` cannot fall into an auction, and without a leader the scheduled end is a true one. A closing auction's random end closes
the venue, since otherwise instruments would trade continuously for the remaining seconds. One time for all instruments needs one entry and no
closed state for each instrument.

## The close of the day

The day closes by the log time, and an uncross waits for overdue cancels. After a long outage the close can therefore come first. Deferring
the close would keep ClOrdIDs in use that gateways take for free, and uncrossing at once would trade orders whose cancel is held. So the day orders expire
without a trade. The calendar must leave 5 s between the two.

## The static band

It is checked at each trade, against two fields of the incoming order, so a sweep trades up to the band and stops there. A FOK order
counts only within the band and starts no auction: otherwise an order that cannot rest or trade could halt an instrument at no risk.
An auction without a trade leaves the centre where it was, or repeated interruptions could move the band without anybody trading.
A volatility auction has a fixed length.
