# One price for an uncross of several entries

## Problem

An uncross of over 32,768 visits pauses, so that other instruments get their turn. A cancel in that pause could change the price of the rest.

## Options

| option | result |
| --- | --- |
| One entry | An uncross of 500,000 trades kept every other request waiting for 1.2 s. |
| Finish at the first price, and start a new auction for what is still crossed | Not built. A member could still see the price and withdraw. |
| Finish the uncross whenever a cancel touches it | Not built. In a busy close that is the single entry again, and cancel-on-disconnect cannot wait in steps. |
| Refuse every cancel in that instrument | Not built. An order that does not trade would enter continuous trading against its owner's will. |
| Fix the trades in the first entry | Chosen. |

## How it works

Before its first pause, the uncross walks its remaining trades, and stores the last order of each side. It also takes the logically cancelled orders that it
passes out of the book. Comparing barriers with the start of the uncross would not do, because a later barrier overwrites an earlier one.

An order up to the last of its side is *allocated*, and its trades precede every later cancel:

- A cancel of it is too late, unless it is the one order that keeps a remainder.
- A barrier does not close it. The session's sweep waits, so the barrier still covers that remainder. The feed has dropped the order, and shows its trades at the counterparty.
- Whatever is rare completes the uncross first, in bounded engine steps but within its own entry: a cancel of that one order, a held request, a request
  whose limit depends on a waiting sweep, an operator's command, and the start or end of a scheduled auction.
- A loss of data drops the allocation, since nothing may trade until `resume` and every cancel must work.
