# A gap in both directions

## Problem

After a takeover both sides usually have a gap. QuickFIX keeps a ResendRequest that is numbered too high and serves it at
once. Philadelphia discards it and asks for its own gap, and the venue's resend then gap-fills the request. Nobody asked
again, so no order was answered until the Logout 10 s later.

## Options

| option | why not |
| --- | --- |
| Repeat the request on a timer | A slow broker would resend everything several times. |
| Repeat it right after every gap fill that covers it | Every QuickFIX takeover would get two requests. |
| Send it only after the broker's ResendRequest is served | Philadelphia asks only when a message follows the Logon, so both sides would wait. |

The venue repeats it 250 ms after a resend that covered it, if the expected number has not moved. The recovery timeout
stands still during that resend, which may itself take longer than 10 s.

## Requests that the broker gap-fills

Philadelphia answers a ResendRequest with one gap fill up to its next number. That also covers the orders that it sent
after its Logon, which the venue holds behind the gap. Release 0.1.0 dropped them without an answer, cancels included.

Executing them would suit Philadelphia. But another application gap-fills an order because it has given up on it, and
may send it again under a new ClOrdID. So they count as resent after a Logon: a new order or replace is refused with a
report, and a cancel is applied.
