# A retired drop copy's reports were never freed

Found by a model that tested access, budgets and fairness.

**How it showed.** With a retention of 0, 147 MiB of reports stayed through four closes after `drop_copy` was set to `false`.

**Cause.** Nothing waived the copies, so they counted as undelivered reports for ever.

**Fix.** Clearing `drop_copy` waives the session's copies, as for a [change of
scope](bug-026-drop-copy-keeps-earlier-scope.md).

**Test.** `DropCopyTest.discardsItsCopiesWhenItIsRetired`.

**Cost.** No resend to a retired drop copy has its copies.
