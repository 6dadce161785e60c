# A cancel behind a gap vanished at a scheduled reset

Found by a model that tested the fixes of Logouts.

## How it showed

A cancel waited behind a gap, or crossed the Logout behind a garbled message or a gap fill. It got no response, and its
GTC order was live after the reset.

## Cause

After its Logout the venue left such messages to the next connection's ResendRequest, which a reset removes.

## Fix

Before a scheduled reset they are queued, and handled as gap-filled when the Logout exchange ends, as for a Logon with
141=Y: a cancel is applied, and an order is refused. A model that tested stock FIX engines showed that a broker which closes
the connection instead still lost them, so that now ends the exchange too.

## Test

`FixSessionMoveTest.handlesRequestsBehindAGapBeforeAScheduledReset` and
`SequenceResetScenarioTest.appliesACancelBehindAGapIfTheBrokerClosesInsteadOfAnsweringTheLogout`.
