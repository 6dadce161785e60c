# Test changes for instruments and auctions

| test | before | after | what allows it | commit |
| --- | --- | --- | --- | --- |
| `ControlFilesTest.invalidBandIsNamed` | `reference_price` without `band_percent` was an error. | That row is gone, and the round trip covers such an instrument. | The interface's auction rule falls back "to `reference_price`", with or without a band. | Give instruments an ISIN, a currency and a MIC |
| `FixPortTest.invalidRequestsAreRejected` | MDEntryType 4 was the example of an unsupported type. | The example is 7. | Type 4 is now the indicative price, and the feeds must show auctions. | Add auctions |
