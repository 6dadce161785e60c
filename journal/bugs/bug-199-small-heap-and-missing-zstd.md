# Bug 199: a smaller `-Xmx` stopped a node, and commands printed a stack trace without Zstandard

Found by models that tested input and the feeds.

**Symptom:** With `-Xmx768m` a learner ended at its start. With a temporary directory that cannot hold the library, `export` and `backup` printed 30 lines.

**Cause:** The launcher always passed its own initial and soft maximum sizes. Only nodes loaded the library on purpose.

**Fix:** The launcher lowers both sizes to an overriding `-Xmx`. A command that ends with a LinkageError tries to load the library, and prints that failure.

**Test:** `HostEnvironmentTest.gatewayDoesNotStartWithoutCompressionLibrary`.
