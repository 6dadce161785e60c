# The Logout of a scheduled reset overtook a resend, whose rest was waived

Found by a model that tested stock FIX engines.

**How it showed.** QuickFIX/J was recovering 4,000 fills over a slow link when the day closed. It got 3,600 of them, and no
150=C.

**Cause.** New messages pass a resend after 0.6 s. The engine handles a Logout ahead of its gap and discards the rest, which
the gateway still counted as delivered.

**Fix.** New messages do not count as delivered during a resend, and nothing does once a Logout is queued during one. They
follow the reset with 97=Y. That covers every Logout, also that of a drain.

The same model lost the fills behind a takeover's skipped lease, which an engine was still crossing in chunks. So the broker's Logout
[confirms](bug-partition-at-scheduled-reset.md) nothing while its last ResendRequest has not been served up to the Logon reply.

**Test.** `SequenceResetScenarioTest.waivesNoPartOfAResendThatFollowsTheLogout` and
`waivesNothingBehindASkippedLeaseThatTheBrokerHasNotCrossed`.

**Cost.** A broker that reads on after the Logout gets those reports twice.
