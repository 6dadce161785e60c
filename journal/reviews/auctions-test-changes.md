# Test changes for instruments and auctions

| test | before | after | what allows it | commit |
| --- | --- | --- | --- | --- |
| `ControlFilesTest.invalidBandIsNamed` | `reference_price` without `band_percent` was an error. | That row is gone, and the round trip covers such an instrument. | The interface's auction rule falls back "to `reference_price`", with or without a band. | Give instruments an ISIN, a currency and a MIC |
| `FixPortTest.invalidRequestsAreRejected` | MDEntryType 4 was the example of an unsupported type. | The example is 7. | Type 4 is now the indicative price, and the feeds must show auctions. | Add auctions |

## Review

Model-made, by a reviewer who wrote none of the changes.

| test | verdict |
| --- | --- |
| `ControlFilesTest.invalidBandIsNamed` | Allowed, and no wider than its reason: a band without a reference price is still an error. |
| `FixPortTest.invalidRequestsAreRejected` | Allowed by issue 39, which asks for the indicative price. An unsupported type is still checked for 281=8. |

## Cancels and identifiers

| test | before | after | what allows it | commit |
| --- | --- | --- | --- | --- |
| `InstrumentIdentifiersTest` | A cancel with the right symbol and another ISIN was refused. | It is accepted. A replace, and a cancel by ISIN alone, are still refused. | "No control refuses a cancel": an order stayed live after its instrument's ISIN had changed. | Cancel an order by the ISIN that it was entered with |

Model-made review: allowed by that sentence of docs/controls.md. The symbol and the ClOrdID still name the order, and a mismatch is still checked for a replace and
for a cancel by ISIN alone.

## Orders at the opening and at the close

The checker is looser only for orders with TimeInForce 2 or 7, which no workload had before. Their reports do not show when they join the book.

| checker | for such an order | what checks it instead |
| --- | --- | --- |
| `CancelChecker` | A cancel needs no other cause, since an uncross cancels the remainder. It may expire at a close. | `ReferenceModel` |
| `BookChecker` | Its fill's priority is not checked, and others may trade past it. A fill outside an auction is a violation. | `ReferenceModel` |
| `FeedChecker` | At the end of a run, when no auction runs, it must be absent from the feed. | |

Model-made review: allowed by the interface's TimeInForce 2 and 7, and limited to such orders, with one addition that the table omits. While a book has one,
`BookChecker` takes fills with another TransactTime for a new uncross, so it would miss a second price within one long uncross.
