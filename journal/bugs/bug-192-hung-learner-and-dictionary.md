# Bug 192: a hung learner keeps its subscribers, and the venue's dictionary refuses market data

**Found by:** a model that tested the feeds with stock clients.

**Symptom:** 60 s after a learner was stopped with SIGSTOP, QuickFIX/J had not tried the other one. With `holdfast-FIX44.xml` it rejected every W, X and Y.

**Cause:** The kernel accepts connections for a hung process, and only the gateway's unit had a watchdog. The dictionary had only the order session's messages.

**Fix:** The learner's unit has the watchdog, and a node notifies it only while all of its event loops run. The dictionary has V, W, X, Y and B. No unit has run under a real systemd.

**Test:** `SystemdWatchdogTest` and `FixPortTest.venueDictionaryAcceptsEveryMessageOfTheFeed`.

**Cost:** One store in each iteration of an event loop.
