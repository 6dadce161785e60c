# A cancel's report had a partial party

Found by a model that tested the fixes of matching and order fields.

## How it showed

An order had about 1,000 bytes of Parties, and its cancel 330 bytes of other fields. The report ended inside a party,
and QuickFIX/J's dictionary refused it.

## Cause

Since orders keep all of their Parties, those take several entries, which end at any member. The merge omitted single
entries.

## Fix

From cluster version 4 it keeps all entries of a tag or none. The record says `truncated=Y`, and the order's earlier
reports have the Parties.

## Test

`AttributesTest.reportOfCancelHasAllEntriesOfPartiesOrNone`.
