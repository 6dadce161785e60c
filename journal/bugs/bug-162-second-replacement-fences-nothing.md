# Bug 162: a second `replace-matcher` with the same host fences nothing

- **Found by:** a model that tested sites, on real processes.
- **Symptom:** For a running matcher that had been replaced once before, the command printed "Fenced" and exited with 0. The old disk went on voting.
- **Cause:** It took every running matcher with a generation above 0 for the result of an interrupted or repeated command.
- **Fix:** It refuses every matcher that answers. The repeat, which tells late nodes the address, needs `--announce` and does not print "Fenced".
- **Test:** `FencingTest.stopsReplacedProcessAndDiskButNotReplacement`, which had asserted exit code 0 for the plain repeat.
- **Cost:** A script that repeats the command needs the option.
