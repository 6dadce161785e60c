# Bug 290: a session message during a large refresh disconnected FIX subscribers

**Found by:** a model that tested the clients and connectors.

**Symptom:** 100 subscribers each sent a TestRequest while they read a close's refresh of 6 MB. 36 were disconnected as slow.

**Cause:** A session message must follow the refresh that has started, so `FixOutput` copied the rest of that into the socket's own buffer. The copies passed the limit of 256 MiB
for all sockets. [Bug 237](bug-237-refreshes-are-copied-unpaced.md)'s fix had left this path.

**Fix:** The socket queues a reference to the shared entries. The message stays in its queue until they are written, so that its memory is still counted. The same case then kept all subscribers.

**Test:** `LevelPublisherTest.sessionMessageDoesNotCopyTheRefreshThatHasStarted`.
