# An evening's `close-day` expired the next date's good-till-date orders

**Found by** a script against a running cluster.

**Symptom.** After the scheduled close, `close-day` on the same evening expired orders whose ExpireDate was the next day.

**Cause.** Every close ended the trading date, which is that of the next scheduled close.

**Fix.** An operator's close ends that date only once the date has begun in the venue's time zone. The fills of such an evening keep the next date in TradeDate(75), and are
in the export of the evening's date.
