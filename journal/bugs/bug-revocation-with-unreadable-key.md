# An unreadable private key blocked every revocation

Found by a model that read the code for its assumptions about the JDK and Linux.

## How it showed

With a node's key file moved away, a revoked key stayed in its keyring.

## Cause

One failed read discarded the valid `credentials.csv` too. A command that root ran could cause it, because a rewritten
file became root's.

## Fix

The node applies `credentials.csv` with its last good private key. A rewritten file keeps its owner and group.

## Test

`KeyReloaderTest.appliesRevocationWhileOwnKeyIsUnreadable` and `TextFilesTest.keepsOwnerAndGroup`.
