# A gateway's clock that was ahead ended the wait for its held cancels

Found by a model that tested the fix for [a clock that is behind](bug-wrong-clock-prolongs-outage.md).

**How it showed.** A gateway whose clock was 60 s ahead gave notices for 200,000 cancels in an outage, and was killed. Their copies took
3.3 s to apply. New orders were accepted from 1.35 s on, and over 100 orders with a held cancel traded.

**Cause.** A copy counted as overdue only if its receipt, by its gateway's clock, preceded the outage's end, by the matcher's clock.

**Fix.** The wait reads no wall clock. Each node notes by its monotonic clock since when its copies have been held, and sends their age with them.
The leader writes that age into the batch, so that the next leader knows it too. A copy is overdue if it is older than the end of the wait for the gateways.
What an earlier process has left always counts as overdue, because it cannot grow. The rule about a steady age is gone.

| rejected | why |
| --- | --- |
| Only the rule about a steady age, for each gateway | A cut-off gateway whose cancels arrive faster than they are applied would stop the venue. True overdue copies would still lose if they were applied at the rate of their receipt. |
| The offset of the gateway's clock, measured by each holder | A step of that clock during the outage makes it wrong. |
| Only the time for which the holder has had a copy | A gateway that was cut off from every node sends its copies after the outage. |

**Tests.** `OverdueCancelScenarioTest.appliesCopiesOfMoreThanASecondFirstDespiteAWrongClock`. The two tests after it passed before too, and
guard the age after a restart and of copies that are sent late.

**Cost.** A field in `HeldCopies` and in `CommitHeldCopies`, and a use of `firstRequestNumber` in a batch of copies, where it was 0. A node keeps up to
8,192 times for each gateway whose copies it has. The time that a copy spends in a link is not counted.
