# A broker that read steadily was disconnected as stalled

Found by a model that tested the FIX session layer.

**How it showed.** A reader of 11 KB/s got SLOW_READER after 10 s.

**Cause.** Linux reports a socket as writable only when a third of its send buffer is free, and the gateway tried no write
before that.

**Fix.** A full socket is tried every 500 ms, also under TLS, and a stall counts from the last accepted byte.

**Test.** `BrokerSocketTest.countsAStallFromTheLastAcceptedByteWithoutAWritableEvent`.

**Cost.** Two writes a second for each full socket.
