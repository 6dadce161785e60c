# A drain refused an order that waited behind the broker's gap

Found by a model that tested stock FIX engines.

**How it showed.** A broker logged on one number too high and sent an order. Its gap fill crossed the Logout of a drain, and the backup refused the resent order.

**Cause.** A move waited only for the venue's resend. After its Logout the gateway handles no gap fill.

**Fix.** A move also waits while a received message is behind a gap.

**Test.** `CountedLogoutScenarioTest.executesAnOrderBehindTheBrokersGapBeforeTheLogoutOfADrain`.

**Cost.** A broker that never fills its gap gets the Logout of that timeout after 10 s, with cancel-on-disconnect, instead of the drain's.
