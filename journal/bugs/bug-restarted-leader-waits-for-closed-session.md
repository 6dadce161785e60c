# A restarted leader waits for a closed session's requests (open)

**Found by** seed 40000000102 on c59f79c85.

**Symptom.** One matcher was cut off from the gateways, and the leader was restarted. It led again after 0.44 s, but no order was admitted for another 1.1 s, so
waiting requests got 380=4 or a pending notice.

**Probable cause,** from the trace and the code. A matcher that has just started takes a leader change for the end of an outage, and gives the gateways windows for records only. A broker had
closed its connection with unanswered requests, so its gateway reported that it may have cancels. Those requests need a normal window, and settle only when they are late.

**The check.** The schedule promises nothing during such a restart, since the majority is not healthy. It blamed the next fault, which began 7 ms before a late
response. It now excuses a request that was sent in the first 0.5 s of a restart, and no other.
