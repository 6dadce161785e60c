# With TLS, the socket of a stalled reader stayed open

Found by a model that tested stock FIX engines and TLS.

**How it showed.** 20 s after SLOW_READER, the socket still accepted cancels that nobody read.

**Cause.** `TlsConnection.close` waited without a timeout for its last record to be written.

**Fix.** It closes at once. A [complete write](bug-tls-record-counts-as-written.md) no longer leaves a record behind, so the
wait is not needed.

**Test.** `TlsNetworkTest.closesTheSocketOfAPeerThatDoesNotRead`.

**Cost.** A peer whose socket is full gets no closing alert.
