# Finding a trade to cancel

## Problem

`trades cancel` gets only a trade ID. The engine needs both orders, the price, the quantity and the two ExecIDs. No table of
trades exists, and the state must not grow with the day. The sizes below are computed, not measured, for a day of a billion
requests, 100 million trades and 250 GB of uncompressed reports.

## Options

| option | state | cost for each trade | verdict |
| --- | --- | --- | --- |
| A table of trades in the state | 4.4 GB | A cache line | Images would grow with the day again. |
| Trade records beside the order history | An index entry for each block | A second record of what the fills already hold | More code in the most delicate part of the engine |
| The command searches the report store by bisection, since trade IDs rise | None | None | A probe that meets no trade must scan on. Ten minutes of an auction's call phase at 300,000 requests/s are 36 GB without one. |
| **A sparse index of the store, and the command reads the fills** | 1 MB | One comparison for each fill | Chosen |

## Design

`TradeIndex` has a row for each 4 MiB of the store in which a trade report starts. The command reads at most that span with
`ListTrades`, and then commits a `CancelTrade` that repeats both fills. The same listing serves `export trades` during the day.

The engine trusts the command's price and ExecIDs, as it trusts any operator's command. It checks the day, the sides and the
filled quantities, and keeps the day's cancelled IDs, so that a trade is cancelled once. An evicted order returns from the history first.

A filled order whose only trade is cancelled keeps 39=2, with 38=0. Any other status would tell the broker of an event that
did not happen, and 39=2 keeps meaning that 14 equals 38.

The report needs the fill's ExecID. A fixed field would add 8 bytes to every report, so trade reports alone get a last variable field.

## The reference price

At first a cancel left the band's reference price alone. After fifteen erroneous trades that had doubled a price, the band then still refused every order at the true price.

| option | verdict |
| --- | --- |
| The operator sets the price afterwards | A second step that nothing asks for, and the closing price and the auction's tie-break stay wrong without it. |
| The command searches for the instrument's previous trade | For a quiet instrument, which is the usual case, that reads the whole day. |
| A ring of the last prices for each instrument | A second cache line for each trade, and wrong beyond its length. |
| **The buyer's fill holds the previous trade's ID and price** | Chosen: 16 bytes of the store for each trade, and one more write to a line that the trade writes anyway. |

The command copies both values into `CancelTrade`, and the engine keeps them with the cancelled ID. While the instrument's last trade is a cancelled one, it steps back.

## Limits

- On the day on which cluster version 5 is activated, a search for the first indexed trade or an earlier one reads the day from its start.
- The centre of a static band stays when all trades of its auction are cancelled. The next trade outside it starts an auction, which moves it.
- `OrderTracker.mayNameChangedOrder` takes an order without fills for unchanged, and a trade cancel can restore that state. A pending notice in an
  outage right after a Logon could then have an outdated quantity. No seed has shown it.
