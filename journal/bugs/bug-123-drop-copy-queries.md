# A drop copy's status request called an open order unknown, and its mass status had no routing fields

The [first entry](bug-drop-copy-order-status.md) has the symptoms, the causes and a reverted fix.

**Fix.** From cluster version 5, `DropCopyStatus` looks the ClOrdID up on every session that the drop copy copies. An OrderID of the current day leads
straight to one session. "Unknown" is answered only if no such session has the ClOrdID. A request that fits several orders, or whose IDs disagree, gets a
BusinessMessageReject, because every OrdStatus could be false. An OrderID of another firm is treated like one that does not exist.

A venue-wide search takes two lookups for each session of the venue, so searches are charged to the session's credit for mass status reports.

A stored answer has the order's routing fields if the request had none. An entry in its attributes now marks those of the request, and a drop copy gets only
marked ones. Answers that an earlier version stored are resent as they were sent.

**Test.** `DropCopyStatusScenarioTest`, whose two expected failures are gone.

**Cost.** A request's DeliverToCompID(128) is not reversed, because 115 names the order's session.
