# Without a gateway, the export of a closed day waited silently

**Found by** a model that tested the operator's tools.

**How it showed.** The cluster stopped with a day order open, and only the matchers started, after the scheduled close. `export`
of that day printed nothing in 30 s; its timeout is an hour. `status` had no note.

**Cause.** A day is archived after its expiries are reported, and a leader that has heard no gateway reports none.

**Fix.** The leader's note in `status` says so, and `export` exits with 3 after 10 s and asks for a gateway. Reporting the expiries
instead would let [restored disks reissue ExecIDs](bug-restored-leader-issues-exec-ids.md). `force-recovery` compares only the
note of the suspension, so that it cannot take the new note for a recorded loss.

**Test.** `LeaderTasksTest.aLeaderHasANoteWhileExpiriesWaitForAGateway` covers the note. The exit code was checked on a running
cluster only, and the comparison of the notes has no test of its own.

**Cost.** The export of such a day still needs a gateway to have started.
