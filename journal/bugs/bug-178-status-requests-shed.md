# Bug 178: status requests were shed although they could be answered

**Found by:** Models that tested the main job at full size, and checked a record of requests.

**Symptom:** With a few status requests outstanding for each session, up to two thirds got 380=4, and some also their answer. Those with 97=Y were shed too.

**Cause:** A growing queue of status requests started load shedding like one of orders, which refuses a whole queue after 40 ms. A transmitted request was
refused at 1.4 s, however near its answer was. `RequestShedder` did not test the flags of a query.

**Fix:** A queue of queries is shed early only while the gateway sheds orders, or once its socket has waited for 1.35 s. A transmitted status request waits
until 1.8 s while the leader commits promptly. No request with 43=Y or 97=Y is shed.

**What failed:** The first fix ignored that the firm was already being shed, and `OverloadReportingTest` failed in two of three runs, probably because the flood's rejects paused.

**Second fix:** If a session waits only for status requests, a transmitted one is not refused while the leader commits or applies, and an untransmitted one waits for 1.7 s.
A burst also [moved the leadership](bug-183-burst-moves-leadership.md), whose stall then refused the rest.

On real processes, 4,000 sessions kept nine status requests each outstanding for evicted orders, on a machine with a load average of about 80. Release 0.4.0 refused 20% of them,
and answered 27 twice. Two runs of this build refused 0.7 and 1.0%. One had no second response, and the other 216, with two leader changes. The mean wait was about 0.5 s,
so the rest is unequal service, probably of the firms that are named heavy. It was not traced, and the simulation does not show it.

**Rejected:** Replacing the late answer by a gap fill. It is a committed report with its own number, so a resend and the audit trail would contradict the connection.

**What remains:** Responses keep their requests' order. So a status request is still refused at 1.8 s, and then answered, if an order or cancel behind it needs its notice.
`StatusBurstScenarioTest` has the expected failure.

**Test:** `StatusBurstScenarioTest.refusesNoStatusRequestThatCanBeAnsweredInTimeWhileNoOrderIsShed` and `shedsNoStatusRequestThatMayBeARepeat`, and
`LateResponderTest.givesATransmittedStatusRequestOnlyItsAnswerWhileTheLeaderCommits`. For the second fix,
`StatusBurstScenarioTest.givesAStatusRequestThatTheMatchersHaveNoRejectBeforeItsAnswer` and `ManyBrokersScenarioTest.givesEachOfNineOutstandingStatusRequestsOnlyItsAnswer`.

**Cost:** The late responses behind such a transmitted request can leave up to 0.4 s later. An answer that takes over 2 s has no reject before it.
