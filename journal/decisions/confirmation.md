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

**A broker's Logout** is answered after the TestRequest's answer. Sending both at once would save a round trip, but the gateway would have to keep
the session open after its Logout, while the broker may already log on again. A session with cancel-on-disconnect and open orders gets no
such TestRequest: a model showed that its orders traded during the wait.

**Loops of resets.** Reports repeat as one run, whatever their number, but each notice or reject takes a stored record. So those that are
already repeats repeat again only as far as the last 64 runs. Even one run for each Logon is too much for a suspended firm, whose repeats are waived once written.

**The audit trail** took every report with two numbers for a doubt. A reset now stores the range that was written, so both numbers are certain, and `audit` exits with 0.
