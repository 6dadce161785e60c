# Bug 156: a session changed its firm or kind in the middle of its day

Found by a model that tested the running of the market, and one that tested input.

**Symptom:** After `apply-config` gave a session another firm, that firm got the old one's reports, status answers and trade cancels. A session that had become a drop copy left clearing with one side of a trade cancel. A blocked firm's session traded again under a new firm name.

**Cause:** `DefinitionChecker` refused such a change only for open orders, while reports, status answers and trade cancels go by the session's present firm and kind.

**Fix:** From cluster version 6 there are three more conflicts: an order of the day, for both changes; a blocked firm; and reports that the session has not received, or a running connection. The change of firm then discards the earlier reports from resends, as the retirement of a drop copy does.

**Rejected:** Refusing the change for any report since the last close. The close's own expiry reports would have cost a second day.

**What failed:** The first version compared the last report written to the socket, so a rename discarded a fill that a hung broker had never read. A model that tested the fix found it. It now takes the confirmed position.

**Cost:** After a restore, a change of firm since the backup can be a conflict again. A session whose broker never collects its last reports keeps its firm; add a new session instead. Renaming a firm waits for a close. BusinessMessageRejects and pending notices have no report index, so a resend still has those of the earlier firm.

**Test:** `ChangeSetTest.keepsFirmAndKindUntilTheCloseOfADayWithATrade`, `movesToAnotherFirmOnlyWithDeliveredReportsAndDoesNotResendThem` and `keepsASessionInABlockedFirm`. Three cases of `DropCopyTest` and one each of `ChangeSetTest` and `ApplyConfigTest` now close the day before the change; their assertions are the same.
