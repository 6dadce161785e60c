# Open: a takeover skips 4,194,304 numbers

Found by a model that tested the FIX session layer.

**How it showed.** QuickFIX/J with a resend chunk of 2,500 needed 1,678 round trips, and gave its application no report
meanwhile.

**Cause.** A gateway that is cut off may use the whole lease without a commit, and the reply must be above all of it.

**What was considered.** Neither design was built. A gap fill beyond the requested chunk would end the round trips, but a gap
fill must end with its request. A lease that grows with the time since the gateway's last commit would skip fewer numbers in
a prompt takeover, but log time can stand still, and a number would then be reused.

**Test.** `SequenceRepairScenarioTest.skipsLessThanOneResendChunkInATakeover`, expected to fail.

**Cost.** A lower `sequence_lease` shortens the skip, and the outage that a busy session survives.
