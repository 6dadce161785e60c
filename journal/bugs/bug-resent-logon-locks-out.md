# A resent Logon or Logout ended every new connection

Found by a model that tested stock FIX engines and TLS.

**How it showed.** QuickFIX/J with ForceResendWhenCorruptedStore=Y was logged out at each reconnect, for ever.

**Cause.** `FixSession` acted on a Logon or Logout with 43=Y that belonged to an earlier connection.

**Fix.** Below the number of the connection's own Logon, such a message only uses up its number.

**Test.** `FixSessionRecoveryTest.onlyCountsAResentLogonOrLogoutOfAnEarlierConnection`.

**Cost.** None.
