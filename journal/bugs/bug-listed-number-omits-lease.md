# `sessions set-sequence` printed a number that the next reply did not have

Found by the model that made the command work while a gateway is lost.

**How it showed.** It printed "sends 3 next", and the reply had 34=5000003.

**Cause.** The session's summary, which `sessions list` prints too, left out a skip that was already certain.

**Fix.** It adds the lease if a Logon at any gateway would skip it. While that depends on the gateway, it shows the exact number.

**Test.** `SequenceNumberingTest.listsTheNumberOfAReplyThatSkipsTheLease`.

**Cost.** None.
