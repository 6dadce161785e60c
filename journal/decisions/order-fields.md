# Optional fields, routing fields and Text(58)

## Which fields an order may carry

Release 0.1.0 refused six known instructions and ignored every other standard field. A FIX 5.0 stop order, an iceberg
with DisplayQty, or an order for `ABC` with SymbolSfx `WI` traded at once as a plain order in `ABC`.

| option | result |
| --- | --- |
| Extend the list of refused fields | Requests have over 300 top-level fields. Each one that is forgotten is a wrong trade. |
| Refuse every field that the venue does not read | Stock engines and order management systems send Parties, HandlInst and capacity on every order. |
| List what is safe to ignore, and refuse the rest | Chosen. A forgotten field costs a refusal that names its tag. |

Doubtful cases:

- Currency, SecurityID, SecurityExchange and ExDestination are ignored. The venue has nothing to check them against, and
  a symbol has one book. Refusing them would shut out clients that always send them.
- Price on a market order is ignored, because the standard gives it no meaning there.
- ExecInst H (reinstate after a system failure) was accepted and is now refused: cancel-on-disconnect contradicts it.
- A cancel follows the same list. Its OrigClOrdID is unambiguous, but one with another Symbol was already refused.
- A status request is exempt, because its refusal has 39=8, which is false for a live order.
- FIX 4.2 gets 103=0 where later versions get 103=11, because its stock dictionary rejects a report with 11.

Enumerated values are checked per version. The union of the versions would be smaller, but a value that is echoed must
pass the client's own dictionary.

## Routing fields

A fill hours later, at another gateway, and its resend must all carry the reversed fields, so a table in the gateway is
not enough. They travel in the request's `attributes`, which the engine keeps with the order and copies to its reports.
Entries are tag, length and value, so further fields need no new format. The request's tags are stored, not the reversed
ones, so that other readers get what the broker sent. Drop copies omit them: tag 115 already names the owning session
there, and tag 128 would make a hub deliver the copy to the end client.

## The length of Text(58)

Four report texts had 69 to 85 characters, and some Logout texts could pass 64. Wrong guess: that 64 is safe.
Philadelphia's default field of 64 bytes also holds the SOH, so the pending notice's text of exactly 64 broke it too.
The limit is 63, and `FixWriter` throws above it, because a cut text can lose the number that matters.

A stored report holds a reason code, not the text, so shortening a text changes old resends. Two promises conflict here.
The old texts stay for messages of schema version 1: a changed body would break reconciliation for every broker, while
the long text affects only an engine that could not read the original either, and only until those reports are reclaimed.
