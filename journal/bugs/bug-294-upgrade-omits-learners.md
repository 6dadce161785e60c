# Bug 294: the documented upgrade stopped every learner

**Found by:** a model that tested the operator's tools.

**Symptom:** The feeds and the standby stopped at the activation, with the advice "upgrade this matcher".

**Cause:** A learner holds back no upgrade, by design, and only the learners' own page said so.

**Fix:** The learners are the first step in the manual and the changelog, and the message says "node". It changes only text, so it has no test.
