# One TLS connection filled its gateway's heap

Found by a model that tested limits and isolation.

**How it showed.** A broker sent TLS 1.3 KeyUpdates in a loop. The gateway grew by 777 MiB in a minute, and stalled for up to
14 s.

**Cause.** `SSLEngine` queues a reply and a cipher for each until the next write, and nothing counted them.

**Fix.** `TlsCodec` fails a connection after 64 records without data between two of its own writes. Data from the peer does
not reset the count, because only a write empties the queue. Links use the same code.

**Test.** `TlsCodecTest`.

**Cost.** None for a peer that updates its keys at a usual rate.
