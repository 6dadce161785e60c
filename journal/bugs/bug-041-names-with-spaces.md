# A name with a stray space made `sessions.csv` invalid

Found by a model that tested upgrades and daily operation, and by one that tested matching.

## How it showed

`sessions add "F001S01 "` exited with 0, and no matcher started on the file afterwards. `--firm "F001 "` created a
second firm, which the kill switch of F001 did not reach.

## Cause

The files' cells were stripped, and the same values from the command line were not.

## Fix

`CsvFormat` strips both with one method, and the commands use the parsed name. A padded name that an earlier release has
committed can still be disabled or halted, and gets no row in the file.

## Test

`ConcurrentCommandsTest.stripsNamesAsTheFilesDo`.
