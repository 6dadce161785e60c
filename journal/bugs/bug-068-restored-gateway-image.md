# A restored gateway image from an outage reused MsgSeqNums

Found by a model that read the journal and the documented limits.

**How it showed.** A gateway's directory was copied in an outage, and put back after the gateway had sent up to 34=8. The Logon
reply had 34=6.

**Cause.** Every disk was then [as after an ordinary crash](../decisions/sequence-numbers.md#what-no-mark-can-detect). A skip was no
answer, because a report may have been sent without a record, and would have repeated.

**Fix.** The gateway now removes that doubt. After 250 ms without a leader, or 1 s without a commit, each session records the
start of an outage, and sends no report until a record of its end is durable. If the replayed records end in between, the
state machine skips the lease, and nothing repeats. The next Logon also waits for the copies of held requests: without that, a
cancel that was held after the image got no outcome. After an outage the next mark is committed ahead of the backlog, which
exposes the image from then on.

A copy of the files is recognized whenever it was made. The journal's header holds the file's creation time, which a copy does not
preserve, and a journal with another creation time counts as old. On a running cluster, a directory that was copied at the start of an
outage got a reply with 34=6 after 34=8, and now gets 34=5000006. A crashed gateway whose directory is moved by copying skips a lease too.

**What remains.** A restore that keeps the creation time, as of a block device or into the existing file, or a file system without one.
Every bit that the venue can read is then as after a crash. That affects an image from before that first record is journaled, which is up to 0.5 s into a leaderless outage, and from
the 250 ms before the outage. For it the old argument holds: it equals the disk after a crash with a healthy cluster, where a
report without a record must keep its number. If the gateway dies within 250 ms after the outage, before its mark and the end
of the outage are committed, an image reuses no number, but can repeat the last reports without 97=Y.

**Test.** `JournalCopyTest`, `OutageImageScenarioTest`, whose tests of those two cases are expected to fail, and
`SequenceNumberingTest.skipsLeaseAtARestartOnlyIfTheRecordsEndInAnOutage`.

**Cost.** Every crash of a gateway in an outage skips the lease, also with an intact disk. A session's first report after an
outage waits for one commit or journal write. A new field and region from cluster version 4. A copy that was unreachable at the Logon is now applied
after such a crash, as after a lost disk, even if its notice never left. The journal is the same in both cases, and a model that tested
the fix showed that dropping it loses a cancel that had its notice.
