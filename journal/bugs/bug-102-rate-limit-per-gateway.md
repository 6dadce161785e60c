# Alternating between gateways doubled a rate limit

Found by a model that tested the matching rules.

**How it showed.** With a limit of 100 orders/s, 2,106 were accepted in 10 s.

**Cause.** Each gateway had its own bucket.

**Fix.** A gateway commits the bucket's level in an `OrderRateState` before the closing record, and the next gateway gets it
with the Logon's outcome. Emptying the bucket at a move was rejected, because it refuses valid orders.

**Test.** `RateLimitScenarioTest.carriesTheRateLimitToAnotherGateway`.

**Cost.** One message and one state region. The level is exact only as far as the gateways' clocks agree, and a takeover from
a failed gateway starts with a full bucket.
