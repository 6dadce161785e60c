# Where no rule meets every sentence of the interface

A model wrote these arguments, and another has checked them. Each gives two runs in which the deciding node has the same input, and in which the interface demands different output.

## The notice of a cancel that names a repeated ClOrdID

The interface demands a response within 2 s, that a cancel's response in an outage is the pending notice, and that a notice has "the order's true 37, 14 and 151".

1. Order A, with ClOrdID K and OrderID 1, is filled. Order X, with OrderID 2, is good till cancel.
2. The gateway loses every link to the matchers, and to every gateway that has a leader.
3. In run 1 the matchers are paused. In run 2 they keep a leader, and the operator runs `close-day`, which frees K.
4. The broker replaces X under the ClOrdID K, and gets 380=4. It then cancels K.

In run 1 the replace is a duplicate, so K leads to order 1. In run 2, K is that of a refused replace and "still leads to its order", which is 2.
The gateway has received the same bytes at the same times. So it sends no notice in both runs, or a false one in one of them. The same holds if the
second use is a new order that a matcher may have seen. That is why the exception also covers runs without a close and ClOrdIDs without 380=4.

| way out | why not |
| --- | --- |
| A notice with 37=NONE and 151=0 | It is false in both runs, and tells the broker that nothing is open. |
| Force the matchers to agree with the gateway's guess | In run 2 the cancel then misses X, which trades. Release 0.3.0 fixed that as [bug 46](../bugs/bug-046-refusal-after-missed-close.md). |
| `close-day` waits for every gateway | One dead gateway would block the close, and it cannot be told from one that is cut off. |

A scheduled close is no such case, because the gateway has its time. What is left is the choice of the broken sentence:

| the second use | the gateway | why |
| --- | --- | --- |
| Could reach a live order after a close | Withholds the notice | Late is better than wrong, and the outcome is right in both runs. |
| Has 97=Y | Describes the first order | The broker says that it repeats that order. Withholding would make the cancel after every such resend late, to serve a broker that marks a new order as a repeat. |
| Repeats the ClOrdID of a good-till-cancel order that the gateway has as open | Describes that order | Only its unreported end and then a close would free K. The broker has had no report of that end, so it cannot have meant a reuse. |

## A reuse while the refusal's record is unreachable

Replace K of order A gets 380=4 at gateway 0, which is then cut off with every holder of a copy. The broker moves to gateway 1 and uses K for order B. In a second
run there was no such replace, and the broker gap-fills its number. Gateway 1 and the majority have the same input in both. The second run demands that K leads to B,
so it does in the first too. The interface states this: "unless the only record of that refusal is on a node that is down or cut off".

## A late copy after a block image of the gateway's disk

The gateway sends a held cancel's copy and writes its journal at the same time, and the notice follows both.

| | run 1 (`dropsALateCopyWhoseNoticeTheIntactJournalLacks`) | run 2 (`appliesALateCopyWhoseNoticeTheImageLacks`) |
| --- | --- | --- |
| The gateway | Loses power before its journal write, so no notice leaves | Sends the notice, loses power, and gets a block image from before the write |
| Its disk at the restart | The journal up to the cancel | The same bytes |
| The copy | Its holder is down at the Logon, and returns later | The same |
| The interface demands | The cancel never executes after a status answer has shown the order open ([bug 118](../bugs/bug-118-gap-filled-cancel-executes.md)) | The cancel executes |

This is a trade-off, not an impossibility: both tests cannot pass with the present protocol. Run 1 takes only crashes, and run 2 a restore that the manual forbids, so run 1 decides.

Another protocol could serve both. If the copy followed the journal write, it would prove that write, and the two runs would differ. Every notice would then
wait for two fsyncs in series, and a gateway whose disk hangs could pass no cancel on. A copy that leaves after a timeout instead brings both runs back.
