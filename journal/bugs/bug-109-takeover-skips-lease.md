# A takeover skips millions of numbers

Found by a model that tested the FIX session layer.

**How it showed.** QuickFIX/J with a resend chunk of 2,500 needed 1,678 round trips, and gave its application no report
meanwhile.

**Cause.** A gateway that is cut off may use the whole lease without a commit, and the reply must be above all of it.

**Fix.** A gap fill that ends a resend now continues to the next stored message or the Logon reply, if that is at least 1,000,000
numbers further. Any other still ends with its request. The lease rose from 4,194,304 to 5,000,000, because the busiest session of
the peak load gets 4,140,000 responses in ten minutes, and reading stops at 15/16.

**What remains.** 429 skips without a reset exhaust a 32-bit MsgSeqNum. A lease that grows with the time since the gateway's last
commit would skip fewer numbers in a prompt takeover, but log time can stand still, and a number would then be reused.

A skip of 2,048 plus twice the requests that the Logon's MsgSeqNum shows was built. It made the ordinary takeover shorter than one
chunk. But a standby engine that knew nothing of an outage's 3,000 requests got a reply numbered 2,051 after 3,002, so it was
removed. Nothing else bounds what a cut-off gateway has sent, so the skip cannot be below the ten minutes that a session must survive.

No smaller skip would end the issue. A backup cannot tell a dead gateway from one that is cut off and still answers, so every takeover must
skip all that the gateway was allowed to send, and some count of takeovers exhausts any range. The count is 2^31 / `sequence_lease`.

**Test.** `SequenceRepairScenarioTest.fillsTheGapOfATakeoverInOneResendChunk` and
`numbersATakeoverAboveAnOutageOfWhichTheBrokersStandbyKnowsNothing`. Its `skipsLessThanOneResendChunkInATakeover` is
expected to fail.

**Cost.** A lower `sequence_lease` shortens the skip, and the outage that a busy session survives.
