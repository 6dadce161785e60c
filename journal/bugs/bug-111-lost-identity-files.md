# Matchers without identity files became another cluster

Found by a model that tested the venue at its full size.

**How it showed.** Every matcher had lost both identity files, but not its log. After a restart they elected a leader, and
every gateway stopped with "is from another `holdfast format`".

**Cause.** A matcher that served without format IDs generated new ones at once.

**Fix.** It adopts those of a gateway. It generates new ones only after a gateway without IDs has waited 3 s for that.
The first version adopted after a restore too, which a model that tested storage found: a gateway with data of the lost history was
admitted. Beside a restored or formatted matcher, new IDs are therefore still generated at once.

**Test.** `ReformatScenarioTest.keepsGatewaysWhenEveryMatcherHasLostItsIdentity` and
`ignoresGatewayWithOldDataAfterForcedRecoveryFromFormattedDisk`.

**Cost.** If no node at all has kept its identity, the gateways link 3 s later.
