# Bug 352: a steady reader of the binary feed is still disconnected as slow

**Found by:** a model that reran the reproduction of [bug 190](bug-190-feed-sockets-close-too-early.md) on 9c598929. **Open.**

**Symptom:** A subscriber that read a replay at 25 KB/s was closed as `SLOW_READER` after 11 to 12 s, in four of five runs over the loopback of a busy host. It can resume, so nothing is lost.

**Probable cause:** In the run that passed, the subscriber's kernel dropped 20 segments at its full receive buffer. The sender's retransmission timeout then backs off, so its socket can accept no byte for 10 s although the subscriber reads. No failing run was sampled.

**Left to try:** Count a subscriber's heartbeat as progress while the replay buffer still has its position.

**Test:** None. It depends on the kernel, and the simulated network has no such backoff.
