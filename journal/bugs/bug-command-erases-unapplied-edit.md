# A halt or disable erased the unapplied edits of its row

Found by a model that tested the operator's tools and runbooks.

## How it showed

`apply-config` named a conflict, the operator ended it with `instruments halt` and `sessions disable`, and the next
`apply-config` printed "Changed rows: 0". The new tick size and risk limit were gone from the files.

## Cause

The commands wrote the whole committed definition over the row.

## Fix

They rewrite only the column that they change.

## Test

`ConcurrentCommandsTest.commandKeepsUnappliedEditsOfItsRow`.
