# `credentials revoke --keep-newest` kept the old key of a sorted file

Found by a model that tested the operator's tools, by reading.

## How it showed

With the rows of credentials.csv reordered, the command removed the new key, kept the one to be revoked, and exited with
0.

## Cause

Only the order of the rows says which key is the newest.

## Fix

The command refuses to remove the key whose private key file lies beside the configuration. `credentials add` has
written that file. On a host without it, the order still decides.

## Test

`StoppedClusterTest.keepsNoOldKeyOfSortedCredentialsFile`.
