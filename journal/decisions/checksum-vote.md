# Which replica stops when checksums differ

**Problem.** The leader puts its running report checksum into the log about once a second. If a replica stops whenever
it differs from that value, a leader with a flipped bit stops all four healthy followers and is the only one left.
They would stop again at every restart, because the entry is in the log.

| option | one bad follower | one bad leader | replay after a bad leader |
| --- | --- | --- | --- |
| Stop on a mismatch with the leader | right | stops the healthy majority | stops for ever |
| Stop after a mismatch with two different leaders | goes on serving until the next election | nothing deposes it | right |
| Followers report a mismatch to the leader | right | right only if the report arrives before they stop | stops for ever |
| Every replica votes; a majority decides | right | right | right |

**Choice.** The vote. An entry that starts with `VerifyChecksum` is a checkpoint. After applying it, each replica sends
its own checksum to its peers, and repeats its latest vote every second, so that a replica that catches up on an idle
cluster is compared too. A replica stops when a majority of the members agrees on another value for the same entry.
That costs two 24-byte messages per peer and second.

With too few live members no value has a majority. A replica that differs from the leader then stops after about three
seconds, since a stop is better than a wrong report. That timeout does not run during recovery, when a replica replays
checkpoints on which nobody votes any more. The checksum is a running one, so a later match clears an earlier mismatch,
and each new leader publishes a checkpoint even if nothing has changed.

**Limit.** A leader that diverges sends its wrong reports for up to a second before the next checkpoint. Preventing that
would take a second round trip for every order.

`LeaderTasksTest` makes a follower and then a leader diverge, and checks that only that replica stops.
