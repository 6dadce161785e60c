# A disabled session stayed connected until its resends ended

Found by a model that tested stock FIX engines and TLS, from the code.

**How it showed.** In a transcript test, the connection stayed open after its Logout while a resend was unfinished.

**Cause.** The close waits for all output, queued resends included.

**Fix.** Disabling a session cancels its resends.

**Test.** `ResenderTest.endsWhenTheSessionIsDisabled`.

**Cost.** None.
