# Bug 323: A slow engine with over 120 s of backlog never caught up

**Found by** a model that tested stock FIX engines. No release had it.

**Symptom.** A drop copy that takes 10 ms a report logs on with 15,000 of them, while new ones arrive. It rejected the first that was 120 s old, and every later connection started at the first report again.

**Cause.** The fix of [bug 142](bug-142-old-sending-time-loses-fills.md) lets the Reject of a new message confirm nothing if its connection has a resend. Each of these connections
starts with a gap fill, which the repeats passed, and no TestRequest could be answered, because each was behind the backlog.

**Fix.** That holds only for a message that was written before the end of a resend. An engine reads in order, so it has handled all before a later one.
And over 16 repeats wait behind the Logon reply for the broker's ResendRequest, so that they follow the gap fill.

**What failed.** With the full backlog, that wait first had no effect: over 1 MiB of waiting output suspended the input, so the ResendRequest stayed unread until the timeout. It is now read regardless.

**Rejected.** Trusting the Reject of a message that has passed only a gap fill. The engine has only queued the earlier ones then, and drops them at its Logout.

**Test.** `ConfirmationScenarioTest.repeatsFromALaterReportOnEachConnectionOfASlowEngine`. The two tests of a report that passes a resend created that report after
the resend, where it passes nothing. They now create it first, and assert the same repeats.

**What remains.** The first connection can still confirm nothing, if a new report passes its long resend. The repeats then follow the next reply as new messages.

**Cost.** Each completed resend scans the connection's unwritten output once. A broker without a gap gets such repeats up to 0.5 s later.

**Lead, not reproduced.** `Resender.hasResend` is false for a resend that is only a gap fill, so the Reject of a report that has passed one is trusted after all, unless the hold has kept that report behind it.
