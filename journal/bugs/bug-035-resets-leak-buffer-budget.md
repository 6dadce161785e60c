# Resets leaked the gateway's buffer budget

Found by a model that tested limits and security.

**How it showed.** After 1,000 resets of one connection, each with 256 KiB ahead of a gap, no other session got a resend.

**Cause.** Only the close of the socket released the bytes that an epoch had reserved.

**Fix.** `BrokerSocket` also releases them when its listener changes.

**Test.** `LogonServiceTest.releasesTheMessagesAheadOfAGapAtAReset`.

**Cost.** None.
