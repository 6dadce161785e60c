# An interrupted `restore` opened an empty venue

**Found by** a model that tested backup and restore.

**How it showed.** `restore` was killed during its copy, and the operator went on. `force-recovery` exited with 0, and the backup's
orders were unknown.

**Cause.** The identity is written last, and a directory without one counts as an empty replacement.

**Fix.** `restore` first makes the file `restore.incomplete` durable, and deletes it last. A matcher that finds it exits with 2.
A `restore` that ends while it still verifies the backup has written nothing, so that directory is a replacement's.

**Test.** `StoppedClusterTest.matcherRefusesDirectoryOfInterruptedRestore`.

**Cost.** Three fsyncs in a restore.
