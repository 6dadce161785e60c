# A drop copy that changed its scope got the earlier firms' orders

Found by a model that tested access, budgets and fairness.

**How it showed.** A drop copy of F001 was given to F002 and rekeyed. At its first Logon it received F001's open order with
its Account.

**Cause.** A copy joins the session's stream when its report is written, and a new definition left the stream as it was.

**Fix.** `DropCopyScopes`, from cluster version 4. A change of firm or from venue-wide is refused while the session holds
copies. Clearing `drop_copy` discards them. Discarding at every change was rejected, because a typing error would then lose
copies. A retirement waits until no gateway can number the stream, and until the session has received the reports of its own
earlier orders.

A first version cut the whole stream. Two models that tested it found that the audit then lacked what had been sent, and a resend
the session's own reports. Now only resends skip the copies.

**Test.** `DropCopyTest.keepsItsCopiesWithinItsScope`, `discardsItsCopiesWhenItIsRetired` and
`discardsNoUndeliveredReportOfItsOwnOrders`.

**Cost.** A change of scope takes two steps. One new state region. Sessions
that changed before version 4 keep their copies.
