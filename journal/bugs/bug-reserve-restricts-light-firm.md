# The reserve for cancels restricted a firm that held a fifth of the disk budget

Found by a model that reran the reproduction of [bug 98](bug-098-purge-restricts-other-firms.md).

**Symptom.** 86,000 plain orders took 53% instead of 19% of 600 MiB, which is above their firm's equal share.

**Cause.** The [reserve for the longest fields](bug-live-cancel-refused-for-fields.md) of every cancel, and its log, counted as usage however much room there was.

**Fix.** The reserve counts only as far as it exceeds twice the space that is free beside it. The usage so still reaches 100% exactly when
the reserve stops fitting. The counted part is divided by resting orders. The orders' own fields, which their last reports certainly repeat, are sampled again and always count.

| tried | result of the reproduction |
| --- | --- |
| Exempt as much as is free | The firm held 32%, above its share of 30%. |
| Count the reserve gradually from 72% to 90% | It held 25%, but was restricted at 80% by another firm's flood. |
| Exempt 1.5 times what is free, of 1,456 bytes for each order | It held 26%, and was restricted at 81%. |
| Exempt twice what is free | It held 19%, and was not restricted. |

Without the sampling, the first of these also failed `hasRoomForTheCancelsOfARestrictedFirm` for orders with 30 Parties.

**Tests.** `StorageLimitScenarioTest.restrictsAFloodingFirmBeforeOneWhoseCancelsStillFit` and `StorageSizeTest`.

**Cost.** Once a part of the reserve counts, the usage rises three times as fast. A firm that fills the budget with plain resting orders
leaves the others 8% of it instead of 23%.
