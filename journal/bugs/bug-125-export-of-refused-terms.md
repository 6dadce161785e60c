# `export` gave a refused order terms that the broker never sent

**Found by:** A model that used the release as a venue would.

**Symptom:** A refused GTD limit order at 99 was exported as a day order with price 0. So was the limit of a stop order, and a negative
or fractional value became 0.

**Cause:** A request has enums and integers for the supported terms only, and the export printed their zero values.

**Fix:** From cluster version 5, the gateway adds the FIX text of each such term of a new order to the request's attributes, which the
engine copies into the reject unread. The export prints that text, and null where it has none, as in older reports. Brokers get the same bytes as before.

| other option | why not |
| --- | --- |
| An enum value for "unsupported" | It loses which value was sent, and does nothing for prices and quantities. |
| Only null | True, but a regulator asks for the refused order's price. |

**Test:** `RecordsTest.exportsTheTermsThatARefusedOrderWasSentWith`.

**Duplicates and replaces.** A model then found that the row of a duplicate mixed the first order's terms with the request's. A reject that describes an
existing order now has only that order's terms, as its report does, and a refused replace of an unknown order has its own
(`exportsEitherTheOrdersTermsOrTheRequestsForADuplicateAndARefusedReplace`). 38=0 is exported as 0. Before version 5 it is null, because 2.5 and -1 were stored as 0 too.

**Not covered:** The terms that a duplicate or a refused replace of a known order asked for are in no report. StopPx and ExpireDate have no column.
