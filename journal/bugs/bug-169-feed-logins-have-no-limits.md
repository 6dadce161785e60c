# Bug 169: one login takes all order-by-order connections, and a learner has no limit on failed Logons

**Found by:** a model that tested hostile and oversized input, and one that tested the feeds.

**Symptom:** While one login held 256 silent connections, every other was closed without a packet. After 50 wrong passwords with a limit of 5, a learner accepted the right one.

**Cause:** A full port closed the new connection before it had read its login. Only gateways counted failures.

**Fix:** A port keeps 16 spare connections for logins, and decides when it knows the name: the subscriber with the most connections loses its newest. Both ports use
`FailedLogonLimiter`, which was the gateway's.

**Rejected:** A fixed limit for each name, since `init` gives all subscribers one. SoupBinTCP's timeout for a silent client: heartbeats defeat it, and it would disconnect subscribers that work today.

**Test:** `BinaryPortTest.subscriberThatHoldsAllConnectionsLosesOneToAnother`, `correctPasswordIsRejectedAfterTooManyFailedLogins` and `FixPortTest.correctPasswordIsRefusedAfterTooManyFailedLogons`.

**Cost:** 16 descriptors for each port.
