# Test changes for instruments and auctions

| test | before | after | what allows it | commit |
| --- | --- | --- | --- | --- |
| `ControlFilesTest.invalidBandIsNamed` | `reference_price` without `band_percent` was an error. | That row is gone, and the round trip covers such an instrument. | The interface's auction rule falls back "to `reference_price`", with or without a band. | Give instruments an ISIN, a currency and a MIC |
