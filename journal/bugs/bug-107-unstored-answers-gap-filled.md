# A resend gap-fills a restricted firm's status answers and rejects (open)

Found by a model that read the project's history.

**How it showed.** A run at the storage limit had 800 REPORT_GAP_FILLED.

**Cause.** Beyond a reserve of 10,000, those answers are not stored.

**Fix.** None is possible with a finite disk. A session can send any number of status requests, each of which needs a
response within 2 s, and each response echoes bytes that the broker chose. A resend of all of them needs unbounded storage.
The other ways out break higher promises:

- Storing them all stops the matchers, as [refused replaces did](bug-033-refusals-fill-the-disks.md).
- Reading the session slowly, or logging it out, blocks its cancels.

Storing them up to 85% would only postpone the limit, and take the room of the refused replaces' ClOrdIDs, which cancels
need.

A Logout that names the limit does not end the conflict. After the next Logon, an engine resends the unread requests, which need the same
answers ahead of any cancel. Each Logout would also fire cancel-on-disconnect, and in an outage no Logon can follow.

That argument shows that some limit is needed. The figure of 10,000 is a policy.

**Test.** `StorageLimitScenarioTest.resendsEveryAnswerOfARestrictedFirm`, which is expected to fail.

**Cost.** None.
