# After a restore, a halt made `apply-config` refuse the lost rekeys

**Found by** a model that tested backup and restore.

**How it showed.** `instruments halt` ran between `force-recovery` and `apply-config`. The latter exited with 4, and the replaced
password logged on until `--overwrite`.

**Cause.** The halt gave the files and the cluster the same revision, although it had committed only its own row.

**Fix.** A command that changes one row leaves files that were ahead one revision above the cluster. Revisions rise by at least 2,
so a later command on another copy still leaves these files behind.

**Test.** `RestoredCopyTest.appliesLostRekeyAfterHalts`.

**Cost.** None.
