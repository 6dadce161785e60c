# Bug 137: An order that was numbered before the Logon reply executed late

**Found by** a model that tested stock FIX engines.

**Symptom.** QuickFIX/J stored an order between its Logon and the reply. Its next Heartbeat revealed the gap, and the resent order traded 32 s late.

**Cause.** Only resends below the Logon's MsgSeqNum were stale.

**Fix.** A resend is also stale if it precedes the connection's first original message, and its SendingTime is 2 s or more after its OrigSendingTime. Both are of the broker's clock. The time of the reply would not do: the engine stores orders until the reply arrives, and the venue does not know that delay.

**Test.** `FixSessionRecoveryTest.passesAnOrderThatWasStoredDuringTheLogonAsStale`.

**Cost.** One comparison for each message.
