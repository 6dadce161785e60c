# A restricted firm's refusals filled the disks and delayed its cancels

Found by a model that read the project's history.

**How it showed.** The documents stated it as a limit, after a run at the storage limit was ended with waits of 70 s.

**Cause.** Every refused cancel and replace was stored, so that its ClOrdID led to its order. The only brake was to read the
session at 100 of them a second.

**Fix.** Three promises conflict: bounded storage, timely cancels, and a ClOrdID for every refused replace. A session can
send any number of distinct ClOrdIDs ahead of a cancel, so one must give way, and now the last does. No session is slowed.
Refusals are stored up to 85% of a budget. From there, beyond the firm's reserve:

- A replace gets an unstored OrderCancelReject, and its ClOrdID frees its order's previous one of that kind. A broker names
  the ClOrdID that it sent last or that was accepted last, and both work.
- A cancel that certainly has no live order gets an unstored OrderCancelReject. A first version gave it 380=0, for which a run at
  25,000 requests/s into 450 MiB had 136,255 FALSE_BUSINESS_REJECT.
- Beyond a fixed `RequestAllowance`, so does any other cancel that the matchers refuse, and a
  [futile mass cancel](bug-mass-cancel-executes-twice.md). A first version refused those at the gateway. A model that tested outages showed three ways in which valid
  cancels then got 380=0.

Each resting order [reserves room](bug-live-cancel-refused-for-fields.md) for its cancel's own fields.

**Test.** `StorageLimitScenarioTest.boundsTheStorageOfRefusalsAndCancelsLiveOrdersInTime`, with seeded random requests.
`resendsEveryAnswerOfARestrictedFirm`, `recoversTheAnswerOfARestrictedFirmAfterADisconnect` and
`resolvesTheClOrdIdOfEveryRefusedReplaceOfARestrictedFirm` show what remains, and are expected to fail.

**Cost.** A new Reason. At that level, the ClOrdIDs between the last accepted and the latest one are unknown, and an
unstored outcome is lost if its connection ends first.
A [later change](bug-unstored-refusal-loses-clordid.md) keeps 250 of those ClOrdIDs for each session.
