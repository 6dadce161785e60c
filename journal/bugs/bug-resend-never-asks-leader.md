# A resend never reached the leader while every follower refused it

Found by a model that tested consensus and storage, by reading.

**How it showed.** In a transcript test, two followers each refused a fetch after 10 ms, as after a failed read. The gateway
then asked the first follower again.

**Cause.** It avoided a refusing replica for 2 ms, which ended before the next one had refused.

**Fix.** It also avoids it for 20 times the duration of the refusal.

**Test.** `ResenderTest.asksTheLeaderIfEveryFollowerRefusesAfterAFailedRead`.

**Cost.** The leader serves a few more fetches beside lagging followers.
