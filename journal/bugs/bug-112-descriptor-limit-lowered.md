# Idle connections stopped a node whose descriptor limit was lowered

Found by a model that tested the venue at its full size.

**How it showed.** After `prlimit --nofile=1024`, as many idle connections to a metrics or FIX port kept the node from
opening its own files.

**Cause.** The limit was read once, at the start.

**Fix.** The FIX and link ports read it at each connection. The JDK's HTTP server cannot change its limit, so it always gets
its share of 1,024, which is 64. Connections that are already open when the limit falls are not closed for it.

**Test.** `MaintenanceTest.keepsFileDescriptorsForItsOwnFiles`.

**Cost.** 64 idle connections, instead of 1,024, can block scrapes for 5 s.
