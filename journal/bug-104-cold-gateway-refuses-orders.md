# A cold gateway refuses orders without a fault (open)

Found by a model that read the project's history.

**How it showed.** Without a warm-up, a start at peak flow had [354,424 rejects](gateway-speed.md), and a starved cold
gateway responded after 2.3 s.

**Cause.** The first Logon ends the warm-up. Uncompiled code is several times slower, so requests pass the response deadline
of 1.1 s inside the gateway.

**Fix.** None was built. Two were rejected on paper:

- Refusing Logons until the warm-up has ended would add 7 to 13 s to every gateway restart, during which its brokers cannot
  cancel there.
- Letting the requests wait would break the 2 s instead.

A warm-up that goes on beside the first sessions, or compiled code in the AOT cache, is the next thing to try.

**Test.** `FairnessScenarioTest.acceptsABurstAtAColdGateway`, which is expected to fail. It models cold code as a cost per
byte.

**Cost.** None.
