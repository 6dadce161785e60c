# Commands failed at a leader change

Found by a model that ran the reproduction scripts on a busy machine, and one that tested recovery.

## How it showed

`apply-config` once failed with NOT_LEADER. A repeated `force-recovery` once exited with 4, "has recorded no loss",
although trading was suspended. Neither was reproduced in that form. `instruments halt` and the other edits of a row
fail if the leader dies before their listing.

## Cause

Listings were never repeated, and a change set only twice, without a delay. By reading, `force-recovery` took a last
status sample without a leader for one without a record. After a leader change it could also print an earlier record as
its own.

## Fix

`OperatorClient.callWithLeader` repeats listings, checks and change sets at the current leader for 20 s.
`force-recovery` waits for an election, and sends its request again if the term has changed. Any other command whose
reply is lost still exits with 3, because it may have been applied.

## Test

`RunningClusterTest.plansEditAgainAfterLeaderHasDied`.

## Cost

A command that no leader serves fails later.
