# Bug 190: a client's heartbeat truncates a snapshot, and a steady reader is disconnected as slow

**Found by:** a model that tested the feeds with stock clients.

**Symptom:** A snapshot at 2 Mbit/s ended with a reset after 28,452 of 40,000 orders. A subscriber that read 25 KB/s was closed as `SLOW_READER` after 11 s.

**Cause:** The socket was closed once the kernel had the last byte, and input to a closed socket discards the send buffer. After a short write, no other was tried until
the socket was reported writable, which Linux does only once a third of its buffer is free.

**Fix:** On both ports, a logged-in socket ends only its output, and is closed when the subscriber closes it or is silent for 15 s. A blocked write is retried every 250 ms, and only a failed
retry can time out.

**Test:** `SubscriberSocketTest`.

**Cost:** An ending connection keeps its descriptor for longer. It keeps no snapshot, and a full port closes it first.
