# System tests with QuickFIX failed at midnight UTC

Found by a model that ran the system tests while it paused random matchers for 20 to 150 ms.

## How it showed

In `CredentialsTest`, QuickFIX/J logged out at 00:00:00, and its later Logons were refused. The other 367 tests passed.

## Cause

The tests' engines had StartTime and EndTime 00:00:00, at which they reset their numbers. The venue's sessions had no
scheduled reset.

## Fix

That time is now 12 hours after the start of the engine.

## Test

Every test that uses `StockEngine`. None was run across midnight again.
