# Bug 351: the checker did not know that a close waits for an uncross

**Found by:** seed 40000000212 on 376c158a. The trace shows no fault of the product.

**Symptom:** A day order filled 1.36 s after the close time of 4.38 s.

**Cause:** A closing auction ended before the close time, while the only gateway was down. Its uncross waited for that gateway's cancel-on-disconnect, and the close for the uncross, as [bug 150](bug-150-close-precedes-due-uncross.md) requires.
`TransactTimeChecker` allowed no fill of a day order after the close time.

**Fix:** It allows an auction's fill if an auction may have ended between the order's acceptance and the close time, and the close may not yet be in the log. The interface says that "the auction's scheduled end uncrosses the book".

**Test:** `HeldRequestCheckTest.acceptsFillAfterTheCloseTimeOnlyInADueUncrossBeforeTheClose`.

**Cost:** None.
