# What confirms a report

**Problem.** Time stood in for proof: a message three HeartBtInts later confirmed a report, and 141=Y needed no confirmation at all. Real engines
lost fills in both ways ([bug 140](../bugs/bug-140-unread-fills-count-as-confirmed.md), [bug 141](../bugs/bug-141-reset-waives-unread-fills.md)).

| option | result |
| --- | --- |
| Make "delivered" mean confirmed | One position fewer. But every reconnection would begin with a gap, so it would hold new messages for 0.5 s and put `audit` in doubt. Not built. |
| **Keep both positions, and lower the delivered one at a reset** | Chosen. A refused Logon already did that. |

**When the venue asks.** Once per HeartBtInt, and only while something is unconfirmed, so an idle session sees no change. A shorter interval
would repeat less, but each TestRequest holds its session's output for one commit. The Logon's grant names the first unconfirmed MsgSeqNum, so a later
connection asks for an earlier one's reports. Each TestRequest remembers the output before it, because a slow reader answers long after later reports were written.

**A broker's Logout** is answered at once, unless the unconfirmed messages span over 256 MsgSeqNums.

| option | result |
| --- | --- |
| Always a TestRequest first | Built first. A clean Logout left nothing to repeat. But 11 of QuickFIX's 61 acceptance definitions expect the Logout next, and a broker that reads no further waited 1 s. |
| Both at once | The gateway would have to keep the session open after its Logout, while the broker may already log on again. |
| Never a TestRequest | Built second. A whole HeartBtInt of a flood then stayed unconfirmed, so `firms purge` could not free the disk (`StorageBudgetTest`). A broker with 1,000 reports a second would get 30,000 repeats at a reset. |
| **A TestRequest only for many messages** | Chosen. An ordinary Logout is one round trip, and the repeats are bounded. |

The cost falls on a broker that logs out and resets every day: the reports since its last TestRequest repeat with 97=Y, at most 256. One that has had no report in
its last HeartBtInt gets none, nor does one that the venue logs out for a scheduled reset. A session with cancel-on-disconnect and open orders gets no
such TestRequest: a model showed that its orders traded during the wait.

**Loops of resets.** Each repeat is recorded, and a suspended firm has no room for that.

| option | result |
| --- | --- |
| Waive what was written twice | Built first. It lost unread messages. |
| Refuse the further resets | A suspended firm must be able to log on, and some engines always reset. |
| **Keep the previous reset's runs** | Chosen. The messages have the same numbers again, so they are a resend, and the audit trail has them once. |

A few messages are still numbered again, so that an ordinary second reset adds no 43=Y, and is in the audit trail.

**The audit trail** took every report with two numbers for a doubt. A reset now stores the range that was written, so both numbers are certain, and `audit` exits with 0.
