# The refusal of a standby with a fast clock makes a clean move repeat reports (open)

Found by a model that tested [the numbering of refusals at the backup](bug-refusal-at-backup-skips-lease.md).

**How it shows.** A standby whose clock was 30 s ahead was refused at the backup. The logged-on engine entered 500 orders in 5 s, exchanged Logouts and logged on at the
backup. All 500 reports repeated under new numbers, with 97=Y. None was lost.

**Cause.** `OutOfSequenceLogouts` keeps a refusal until the open connection has a message with a later SendingTime, which compares the clocks of two hosts.
That comparison dates from e6b22662. By reading, 1bba637b did not cause it: before, the same refusal was recorded there with a Logout above the lease.

**Why it is open.** No fix was built. The two small ones can each lose a report for an engine that counts every Logout, which is worse than a flagged repeat.
If the refusal's time is capped at the cluster's, an earlier message of one engine with a fast clock clears it. If the broker's Logout clears it, so does a Logout that was sent before
the refused Logon and read after it. A fix needs the offset of each connection's clock in the records.

**Test.** `CountedLogoutScenarioTest.repeatsNoFillAfterALogoutThatFollowsTheRefusalOfAStandby` is expected to fail with an offset of 30 s, and passes with none.

The finder also saw 115,888 repeats of 43,927 reports in a random run with frequent refusals and correct clocks. Their cause was not isolated.
