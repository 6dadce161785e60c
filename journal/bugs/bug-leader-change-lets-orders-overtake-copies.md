# An early leader change let orders overtake held cancels

Found by two scenario tests, when a longer handshake changed their timing. Without that change, they failed with two of five seeds.

## How it showed

A gateway died in an outage. After the outage, sells filled an order whose held cancel a reachable matcher had a copy of.

## Cause

The matchers wait 300 ms for the first copy of a silent gateway. A holder forwards it after 150 ms with a leader, and starts that time again
at a leader change, which is common right after a restart. The 300 ms did not start again.

## Fix

They do, as long as the wait has not ended.

## Test

`OverdueCancelScenarioTest.appliesTheCopiesOfARestartedHolderFirst`, now with four seeds.
