# The listed reference price was not in force, and the morning's price was ignored

**Found by** a model that ran a venue's day by the manual.

**Symptom.** `instruments list` printed 100 while the band was 194.70 to 215.18. `apply-config` with 100 changed nothing, also after the close.

**Cause.** The listing held only the committed row, and `apply-config` compared the file with that. Trades move the price in force, and not the row.

**Fix.** The listing has both prices, and tells whether the one in force was set before the last close. From cluster version 5 a row can
ask for its price although it is unchanged.

| when an unchanged price applies | outcome |
| --- | --- |
| Always | Adding a session at noon would move every band back to the morning's price. Kept as `--reference-prices all`. |
| Only with an option | The morning's file would still be ignored by default. |
| At each close | Ends the carry-over of the last trade for venues that never send prices. |
| In `apply-config`, if the instrument has not traded since the close | Chosen. A venue whose column is out of date must now pass `--reference-prices changed`. `local up` uses that scope, so a restart moves no band. |

**Tests.** `ReferencePriceTest` with QuickFIX/J, and `PriceBandTest.resetsAnUnchangedReferencePriceFromClusterVersion5`.
