# Closing a socket after a Logout discarded a lagging reader's output

Found by a model that tested stock FIX engines and TLS.

**How it showed.** A broker that was behind sent one more message, and got a TCP reset instead of about 990 fills and the
Logout. After 141=Y they were gone.

**Cause.** Input to a closed socket makes the kernel discard what it has not sent.

**Fix.** Beside the [longer wait](bug-008-scheduled-reset-discards-output.md), the gateway ends only its output after any
Logout but that for flooding. `LingeringSockets` discards the input until the broker closes, or until a reader of 8 KiB/s
would have finished.

**Test.** `BackPressureTest.deliversAllOutputToLaggingBrokerThatSendsAfterTheLogout`.

**Cost.** A descriptor for up to 128 s, which a new connection can take. A process that exits cannot linger.
