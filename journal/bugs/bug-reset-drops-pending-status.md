# A fill lacks its pending status after a reset on the connection

Found by a model that checked a record of requests, and reproduced by one that tested slow readers. It is open.

**How it shows.** A cancel gets 150=6 in an outage, and the broker sends 141=Y on the same connection. A fill before the cancel's outcome has 39=1 instead of 39=6.
The quantities and the outcome are right.

**Cause.** The reset starts a new epoch, like a new connection. `PendingAmendments` ends a pending status by comparing inbound numbers, which restart at 1.

No fix was built: the new epoch would have to tell the reports of both number series apart, and a mistake there leaves an order pending for good.

**Test.** `ResetAfterNoticeScenarioTest.keepsThePendingStatusAcrossAResetOnTheConnection` is expected to fail.
