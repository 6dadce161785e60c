# A scheduled reset discarded a lagging reader's last reports

Found by a model that tested the FIX session layer.

**How it showed.** A drop copy that read 500 messages a second got a TCP reset at the close, and never got about 1,500 of
6,040 reports. A model that tested stock FIX engines and TLS showed the same for a drain.

**Cause.** The gateway closed the socket 1 s after it had queued the Logout. The broker's next Heartbeat made the kernel
discard the unsent output.

**Fix.** After the Logout of a scheduled reset, drain or move, the second starts only when a reader of 8 KiB/s would have
reached the Logout. Java cannot observe the kernel's send queue, so `OutputQueue` estimates that time from the bytes written.
A fixed long timeout would keep every quiet broker that ignores the Logout connected.

**Test.** `SequenceResetScenarioTest.waitsForALaggingReaderAtAScheduledReset`.

**Cost.** A busy broker that never answers the Logout prolongs a drain by up to 40 s.
