# With TLS, a reset lost fills that were never written

Found by a model that tested stock FIX engines and TLS.

**How it showed.** A gateway was killed while its broker was behind. After 141=Y, 25 of 10,000 fills were missing.

**Cause.** `TlsConnection.write` reported a record as accepted while it was still in the process.

**Fix.** It withholds the record's last byte from its result until the kernel has all of the record. Every caller's rule for
short writes then applies.

**Test.** `TlsNetworkTest.completesAWriteOnlyOnceTheSocketHasItsWholeRecord`.

**Cost.** One more call of `write` after a full socket.
