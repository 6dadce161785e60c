# Open: a notice can describe another order than its outcome

**Found by** a model that read the project's history and documents.

**Symptom.** A cut-off gateway misses a close, and its broker reuses a ClOrdID and cancels it. The notice describes the old
order. A duplicate of a ClOrdID that the gateway lacks has the opposite effect. After a Logon with more than 8 MiB of
undelivered reports, a notice can include a fill that is still to come.

**Cause.** A notice is written from the gateway's cache. That lacks the ClOrdIDs without an order, the rejected orders of
earlier connections, and whatever is not loaded or was evicted.

**Tried.** The outcome after a missed close is now right ([46](bug-046-refusal-after-missed-close.md)), and the cache keeps
the connection's rejected orders ([44](bug-044-rejected-order-keeps-alias.md)). The notice cannot be: a cut-off gateway gets
the same input whether or not an operator has closed the day, the right order differs, and the notice is due within 2 s. The
duplicates could be narrowed by listing each session's ClOrdIDs without an order on the matchers; that was not built.
Withholding the notice instead would trade these cases for [late responses](bug-067-no-notice-for-unloaded-order.md).

**Tests.** `ReusedClOrdIdNoticeScenarioTest.describesTheOrderOfItsOutcomeAfterAMissedClose` is expected to fail.
