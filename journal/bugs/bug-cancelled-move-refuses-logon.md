# A cancelled move refused a later Logon

Found by a model that tested [the fix of the delayed move](bug-delayed-move-accepts-logon.md), of which it is a regression.

**How it showed.** `drain-gateway` and `--undo` cancelled a waiting move. The broker logged out over 10 s later, and its next Logon was closed unanswered.

**Cause.** The refusal no longer expires while the session is connected, and cancelling the move did not remove it.

**Fix.** Undoing a drain removes the refusals of all moves.

**Test.** `CountedLogoutScenarioTest.acceptsTheNextLogonAfterAnUndoneDrainHasCancelledAMove`.

**Cost.** A session that was moved in the 10 s before the undo can return to its old gateway.
