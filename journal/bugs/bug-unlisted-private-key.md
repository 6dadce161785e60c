# A node gave up its valid key for one that was not listed

Found by a model that tested the operator's tools and runbooks.

## How it showed

A gateway got its new private key without the new `credentials.csv`. A later rolling restart of the matchers cut it off.

## Cause

The reload lacked the check that a start has.

## Fix

The node keeps its earlier private key, with a warning, until the new one is listed under its name.

## Test

`KeyReloaderTest.keepsOwnKeyUntilNewOneIsListed`.
