# At the storage limit, a mass cancel executed twice

Found by a model that tested with broker engines.

**How it showed.** Beyond the allowance, a mass cancel cancelled two orders. After the restriction its repeat with 97=Y cancelled a later one.

**Cause.** A mass cancel with an unstored answer did not store its ClOrdID.

**Fix.** It is stored if its session has open orders and no earlier mass cancel of the same scope covers the newest. Any other
is refused, so its ClOrdID is rightly free. A restricted session adds no orders, so each scope is stored once. An exact test would
take a pass over the session's orders for each request.

**Test.** `StorageLimitScenarioTest.executesAMassCancelOnceBeyondTheAllowance`.

**Cost.** Up to two stored answers for each instrument and session. Beyond the reserve, a futile mass cancel gets 531=0.
