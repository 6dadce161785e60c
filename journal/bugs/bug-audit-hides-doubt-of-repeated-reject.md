# `audit` printed two numbers for a repeated reject, and exited with 0

**Found by:** A model, which tried two leads of bug 87 on real processes.

**Symptom:** A gateway sent 380=4 as 34=4 in an outage and crashed. After a reset, the reject was repeated as 34=2. `audit` printed both
and exited with 0, although no record says whether the first was written. In this run it was; a crash between the record and the write leaves the same records.

**Cause:** Only reports were checked for a second number.

**Fix:** A repeated notice or reject is in doubt unless its first number is proven unsent.

**Test:** `TrailAmenderTest.doubtsRepeatedResponseUnlessItsFirstNumberWasUnsent`.

**The other lead gave no silent error.** A broker asked for 34=4 and 34=6, not for 34=5, and then reset. `audit` printed 34=5, but named
that report as in doubt and exited with 1.
