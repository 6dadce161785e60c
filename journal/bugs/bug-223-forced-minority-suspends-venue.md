# Bug 223: `force-recovery` forces a minority

- **Found by:** a model that tested sites, from the code. A scripted matcher confirmed that the request was sent.
- **Symptom:** With only a minority reachable, the command fenced nobody, opened that minority's gates and exited with 3. The gates stayed forced, so the next election beside them would record a loss in a healthy venue.
- **Cause:** Only the fence checked for a majority.
- **Fix:** The command exits with 3 before it sends anything.
- **Test:** `RecoveryFencingTest.forcesNoMinority`.
- **Cost:** A majority must run before the command, as the procedure already said.
