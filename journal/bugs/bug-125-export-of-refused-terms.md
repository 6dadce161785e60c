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

**Not covered:** A refused replace's row has no text of its own terms. StopPx and ExpireDate have no column.
