# Old days were wrong with exit code 0, and version 3 reordered held cancels

**Found by:** A model that triaged the known issues.

**Symptom:** `audit` lacked a fenced gateway's messages from before cluster version 4. `export` joined two days of 0.1.0, and named a
session's later firm. Both exited with 0. Under version 3, a Logon at the backup could reorder held cancels.

**Cause:** Those versions did not store the facts, and their entries must replay as they first ran. Three heuristics found only some of the affected days.

**Fix:** The lowest served version is 4, and the code for running beside lower ones is gone. The engine keeps their rules for replays.
One check, `OldRecordCheck`, replaces the heuristics: it asks whether a date has old records, not whether they happen to be wrong.
`export` fails only before version 3, because its rows of version 3 are exact.

The retained days have no record of when version 4 began. But a session's definition has a time from that version on, so the activation of
version 5 repeats one definition. A new state region and query would have given the same bound.

**Tests:** `ReleasedDataTest` checks the exit codes on the data of all four releases. See also `AuditCommandTest`.

**Cost:** An upgrade from before 0.3.0 needs a full stop, or 0.3.0 first. Old dates exit with 1 even if they are right.
