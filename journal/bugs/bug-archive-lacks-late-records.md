# The archive lacked the numbers of a gateway that returned after the close

Found by a model that checked a record of brokers' messages.

## How it showed

A gateway died in an outage, the broker moved to the backup, and the day closed before the gateway returned. `audit
--date` had an acknowledgement's first MsgSeqNum on no date, had the notice and the reject only on the next one, and
exited with 0.

## Cause

The late records were in the next day's file, and their reports in the first.

## Fix

The first file now has an `UnclosedEpoch`. While one awaits records, `audit --date` reads up to seven further files. If
it is still open then, the command exits with 1.

## Test

`AuditAfterTakeoverTest.takesResponsesFromFileOfNextDate`.

## Cost

One record type and three fields of state in cluster version 4. The later date still prints the notices and rejects too,
because it may be the only one that can.
