# An undone drain printed "is drained"

Found by a model that tested the fixes of drains.

**How it showed.** A second operator ran `--undo` while `drain-gateway` waited. When the last session left, the command exited with 0, although the gateway
accepted Logons.

**Cause.** It waited only for a session count of 0.

**Fix.** It fails as soon as the gateway reports that it is not draining.

**Test.** `SessionMovesTest.failsOnceTheDrainIsUndone`.

**Cost.** None.
