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

Still open for days that 0fc5799f has imported: their files never change, and that activation must replay as it first
ran. The reader could take the expiries from the next file, which was not built. It would lose them for the last
imported date, and in a directory without that file.

## Test

`ReportRetentionTest.archivesExpiriesOfVersion2WithTheirOwnDay`. `archivesExpiriesOfVersion2AfterActivationOfVersion3`
is expected to fail.

## Cost

The file of an imported day also holds the records of the next one.
