# Test changes for order terms, and for the checker of auctions

| test | before | after | allowing sentence | commit |
| --- | --- | --- | --- | --- |
| `RegulatoryFieldsTest`, two cases on the text of a refusal | The refused field was 18=6 | 18=G, with the same assertions | "A new order may have ExecInst(18)=6" | Add post-only, MinQty and iceberg orders |
| `FeedChecker` | A feed's order has the order's LeavesQty | It has the visible part, which the checker derives exactly from the reports | "It omits hidden quantity and market orders." | The same |
| `SeededBugTest` | Covered each violation kind that its mock venue can show | Excludes three new kinds, which `PlantedBugTest` covers on the real engine | No earlier kind has lost its test | The same, and the next |
| `PriceBandChecker`, in the market's seeds | Every trade is within the band | An auction's trade is exempt, and sets the reference | The uncross is at "the limit price with the most volume" | Check auctions in the reference model, the checker and the seeds |
| `TradingHoursChecker`, in the market's seeds | No fill outside the hours | An auction's fill may be | "The change to `continuous`, or the auction's scheduled end, uncrosses the book" | The same |
| Causes of cancels, in the market's seeds with both bands and an operator's auctions | Each cancel needs a cause | From the first auction on, any order may be cancelled, because an auction can leave it beyond the band. Half of the auction seeds have no band, and keep the check. | "In an auction, limit and market orders rest without trading" | The same |

## Review

Model-made, by a reviewer who wrote none of the changes. The rows on `PriceBandChecker` and on the causes of cancels were judged without their full diffs.

| test | verdict |
| --- | --- |
| `RegulatoryFieldsTest`, `FeedChecker`, `SeededBugTest`, `PriceBandChecker` | Allowed by the cited sentences, and no wider. |
| `TradingHoursChecker` | Allowed, but **wider than its reason**: it accepts an auction's fill at any time outside the hours. So the seeds cannot find an uncross at night, as after a halt that is lifted before the open. |
| Causes of cancels | Allowed, but wider: it covers all orders, not only those beyond the band. The seeds without a band keep the check. |
