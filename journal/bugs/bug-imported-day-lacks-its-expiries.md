# A day of cluster version 1 or 2 was archived without its expiries

Found by a model that worked on the archive, by reading.

## How it showed

The 150=C rows of a close that 0.1.0 or fbf729a had applied were in the next day's file, so `export` had them under the
next date.

## Cause

Those versions record only the position of a close. The import ended the day there, and the expiries follow it.

## Fix

From cluster version 4, an imported day's range reaches to the next close, or to the activation. Of the added records it
owns only the expiries. On clusters upgraded from both releases, the export then had the expiry and no later order.

The files of the days that 0fc5799f has imported never change, and that activation must replay as it first ran. So the
reader assigns each expiry to the date that acknowledged its order (`ExpiryMatcher`). OrderIDs rise, so that takes one range and a count of
the open day orders. If the count is not 0 at the date's end, it reads on, and exits with 3 if the next file is not available.
A report's schema version cannot mark the imported days, because it has been 2 since cluster version 2.

A first version let the archive's first date keep the expiries of the close before it. A model that tested upgrades showed them under that
wrong date after an upgrade from 0.1.0. They are now omitted, like the rest of their day, which precedes the archive.

## Test

`ReportRetentionTest.archivesExpiriesOfVersion2WithTheirOwnDay` and `DateReaderTest`. On files that 0fc5799f wrote after an upgrade from
fbf729a, each date now has its own expiry in both commands; 0fc5799f prints none for the first. After a load of 16,153 day orders with
replaces, mass cancels, disconnects and a kill switch, each had exactly one final report, so the count ends at 0.

## Cost

The file of an imported day also holds the records of the next one. A date that 0fc5799f imported needs the next day's file.
