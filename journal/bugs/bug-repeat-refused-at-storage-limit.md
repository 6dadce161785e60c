# At the storage limit, the repeat of a live order was refused

Found by a model that read the storage rules, and by one that tested with broker engines.

**How it showed.** Beyond its allowance, a session sent a live order again with 97=Y, and got the 380=0 of a refused order.

**Cause.** The gateway refused whatever it could not store. The matchers likewise refused the repeat of an accepted replace.

**Fix.** A possible repeat goes to the matchers, which look its ClOrdID up and answer without storing. If that answer is late,
the reject no longer says that the request was not executed.

**Test.** `StorageLimitScenarioTest.refusesNoRepeatOfAnExecutedRequestBeyondTheAllowance`.

**Cost.** A rule of cluster version 4.
