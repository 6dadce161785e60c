# The journal that replaced a damaged one counted as a copy

Found by a model that tested gateway journals.

**How it showed.** A gateway started on a damaged journal, and was later killed while the cluster was healthy. It logged that its journal
was a copy, and a Logon reply had 34=5000003 instead of 34=3.

**Cause.** `JournalFile` caches the file's creation time for its header. `setFileAside` kept that value, so the new file got the creation
time of the damaged one.

**Fix.** `setFileAside` clears it.

**Test.** `JournalCopyTest.keepsTheMarkOfTheFileThatReplacesADamagedOne`.

**Cost.** None.
