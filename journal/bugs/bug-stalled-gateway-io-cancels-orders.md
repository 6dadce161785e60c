# A stalled gateway I/O thread fired cancel-on-disconnect

**Found by** seed 5070000121 on 11ad1b87.

**Symptom.** The only matcher's gateway I/O loop paused for 3.06 s. A broker that stayed logged on had its orders cancelled.

**Cause.** The engine measures a gateway's silence on a clock that stands still while the node is paused, but it noticed only its own loop's pauses.
With more matchers the leader transfers first, unless theirs stall too.

**Fix.** The I/O loop publishes when it last ran, once a millisecond at most. That clock also stands still while this time is over 50 ms old.

**Test.** `StalledGatewayIoScenarioTest`. It was not shown on real processes, where a signal stops every thread.
