# `apply-config` in a pager blocked a halt

Found by a model that tested the fixes of the operator commands.

## How it showed

While `apply-config --dry-run | less` showed 3,000 changes, `instruments halt` waited two minutes and exited with 3.

## Cause

The command printed under [the lock](bug-016-lost-csv-rows.md).

## Fix

It prints after the lock's release. A command that is suspended in the second in which it holds the lock still blocks
the others in that directory, until it is continued or killed. `firms block` takes no lock.

## Test

`ConcurrentCommandsTest.unreadOutputOfApplyConfigBlocksNoHalt`.
