# A rewritten configuration file was not durable

Found by a model that read the code for its assumptions about the JDK and Linux.

## How it showed

By reading: a power loss after exit code 0 could bring back an old password or a revoked key. No power loss was run. A
model that tested daily operation also saw a symbolic link replaced by a file, so that its target kept the old row.

## Cause

`TextFiles.writeText` synced the content but not the rename, and renamed over the link itself.

## Fix

It writes the link's target, and forces the directory.

## Test

`TextFilesTest.forcesDirectory` and `writesTargetOfSymbolicLink`.
