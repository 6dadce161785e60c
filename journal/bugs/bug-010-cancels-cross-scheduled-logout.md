# Cancels that crossed the Logout of a scheduled reset vanished

Found by a model that tested the FIX session layer.

**How it showed.** Of the cancels of a broker 10 ms away, 7 to 16 got no answer, and their GTC orders stayed open.

**Cause.** The gateway left requests behind its Logout to the next connection's ResendRequest, which a reset removes.

**Fix.** That Logout now accepts crossing requests, like that of a move. Their reports follow the next Logon.

Then a model that tested the fixes of Logons and resets found two holes, now closed. A malformed crossing message hid all
requests behind it, and now gets a Reject. And a session that was disabled during the wait could still send requests.

**Test.** `SequenceResetScenarioTest.appliesACancelThatCrossesTheLogoutOfAScheduledReset`, and `FixSessionMoveTest`.

**Cost.** None.
