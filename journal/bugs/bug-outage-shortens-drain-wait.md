# An outage used up a drain's wait for a resend

Found by a model that tested stock FIX engines.

**How it showed.** A drain began in an outage of 22 s. One second after the outage, it ended a resend of 6 s without a Logout.

**Cause.** All moves of a gateway shared one deadline, which ran also without a leader.

**Fix.** Each move has its own deadline, on a clock that advances only with a leader.

**Test.** `CountedLogoutScenarioTest.excludesAnOutageFromTheWaitOfADrain`.

**Cost.** Such a drain can take 15 s longer.
