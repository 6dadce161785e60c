# One leader failure gave notices and rejects to a slow reader

Found by a model that tested the clients.

**How it showed.** A broker with 10,000 unread fills kept sending. A leader kill or pause gave it 32 to 81 messages of 150=A and 380=4. Another session got none.

**Cause.** Its requests reach their deadline all the time, and with a leader they just leave the queue. Those that did so during the election were answered as in an outage.

**Fix.** Without a leader, no late response is due until the last one has been silent for 500 ms. That also covers a request whose deadline a slow gateway has used up.

**Cost.** At the start of an outage, the response to a request that is already over 600 ms old comes up to 500 ms later.

**Test.** `PausedReportsScenarioTest.sendsNoLateResponseDuringAnElectionOf200Ms`. The finder's script held in two kills and one pause.
