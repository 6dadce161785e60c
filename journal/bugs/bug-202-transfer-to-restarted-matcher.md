# Bug 202: `transfer-leader` failed for a matcher that had just restarted

Found by a run of `MachineFaultTest` in CI.

**Symptom:** "matcher-0 did not take over from matcher-1", on an idle machine. The run's logs were not kept.

**Cause:** By reading, two paths give that text. A target that is briefly slow misses the transfer's timeout, and the command never asked again. Or it takes over, is replaced at once as the slower one, and the command gave up after three attempts. A third path refused a target that had been silent for three status intervals.

**Fix:** The command repeats its request until the target leads, for 10 s. Each early replacement doubles the hysteresis, so the repeats converge.

**Cost:** A transfer to a stopped matcher is refused after 10 s instead of 1.

**Test:** `RunningClusterTest.transfersLeadershipToMatcherThatIsBrieflyUnresponsive`.
