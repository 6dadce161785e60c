# Bug 244: `archive move` and `backup` accepted a directory inside a node's data

Found by a model that tested the operator's tools.

**Symptom:** `archive move --to matcher-0/archive/old` left the only copy where several procedures delete it.

**Cause:** The move checked only the directory and its parent, and `backup` nothing.

**Fix:** Both check every ancestor for a node's identity file.

**Test:** `DirectoryArchiveTest.refusesTargetAtAnyDepthOfADataDirectory`.
