# A release that was unpacked over another ran the jars of both

Found by a model that tested upgrades and daily operation.

## How it showed

`holdfast --version` died with `NoSuchFieldError`. Jars of the same name ran old classes from the ahead-of-time cache.

## Cause

The launcher put all of `lib/` on the class path, and all builds shared `cache/`.

## Fix

The archive keeps its jars and caches in directories named by the jars' checksum, as a checkout already did, and
`lib/build-id` names it. Unpacking therefore also replaces no jar under a running node of another build.

## Test

`ReleaseArchiveTest`, which installs the archive over an earlier jar and checks the class path.

## Cost

The earlier release's jars stay on the disk.
