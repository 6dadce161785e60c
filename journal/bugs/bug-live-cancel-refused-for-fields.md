# At the storage limit, a live order's cancel was refused for its fields

Found by a model that reviewed [the changes of tests](../reviews/test-change-reviews.md). The fix 8c7e4602 had caused it.

**How it showed.** From 85% of a budget, a restricted firm's cancel with over 32 bytes of routing and regulatory fields got 380=0
once the firm had used up a shared reserve. If the cancel was a resend, an unreachable held copy could still cancel the order.

**Cause.** A cancel's own fields take up to 1,280 bytes, and are unknown when its order is accepted. With finite disks there are
only four designs:

| design | breaks |
| --- | --- |
| Store the fields without a reserve | One firm [took the usage to 141%](bug-cancels-exceed-their-reserve.md). |
| Omit them, as before 8c7e4602 | An accepted request keeps its regulatory fields. |
| Refuse the cancel, as since 8c7e4602 | No limit refuses a live order's cancel. |
| Reserve the 1,280 bytes with each order | No promise. New orders are refused earlier. |

**Fix.** The last, which had been rejected for its cost. The reserve counts as the usage of the order's firm, except for the 4% of the
budget that were already set aside. The shared reserve, its reject and the sampling of the orders' own fields are gone, because a
report has at most 1,280 bytes of fields in all.

A budget that shrinks under its resting orders, or is too small for them at the upgrade, lacks that room. Cancels are applied then too.

**Tests.** `StorageLimitScenarioTest.hasRoomForTheCancelsOfARestrictedFirm` again requires every cancel to apply, and now also with
all of its Parties. `appliesACancelWithLongFieldsAfterThousandsOfThem` was the expected failure.

Two tests needed more orders than their budget now holds. `endsMassStatusAnswersOnceTheirFirmIsRestricted` rests 50,000 instead of
100,000, and `restrictsNoOtherFirmWhileAPurgeIsCompacted` 30,000 instead of 80,000. Each still fails without its own fix.

On real processes with 500 MiB, a firm was restricted at 67,000 orders. All of their cancels with 30 Parties were applied and
reported with them. The usage stayed at or below 72%, and the files ended at 211 MiB.

**Cost.** Disk budget. With 2 million resting orders, a real matcher's usage was 1.84 GB on a budget of 75 GB, whose 4% hold the whole reserve.
Beyond those 4%, an order takes about 2.2 KB instead of 0.9 KB, so 1 GB holds 450,000 instead of 1.1 million.
2 million resting orders add 1.0 GB to the usage on the recommended 40 GB, and 1.9 GB on 16 GB. By that
arithmetic, a [long day](../decisions/snapshot-compression.md) on 16 GB ends at 93% instead of 81%, so its heavier firms are refused. That day was not rerun.

A [later change](bug-reserve-restricts-light-firm.md) counts less of the reserve as usage.
