# The checker's exception for a cancel that names a repeated ClOrdID

Other message sizes shifted the seeds, and two then failed with RESPONSE_TIMEOUT on 4c8b6a80. In both, the gateway withheld a notice as
[the checked proof](../decisions/indistinguishable-cases.md#the-notice-of-a-cancel-that-names-a-repeated-clordid) requires, and the checker's
exception did not recognise the case. The allowing sentence is "A pending notice has the order's true 37, 14 and 151", with that proof.

| seed | what happened | before | after |
| --- | --- | --- | --- |
| 95 | The broker moved, resent the cancel, and got a notice from the other gateway. | Any notice voided the exception. | Only one on the cancel's own connection does. |
| 1039 | The reuse waited 1.35 s behind an outage's backlog, and then got its own notice. | The time for a reload ran from the sending of the reuse. | It runs from the reuse's notice or reject, if that precedes the cancel. |

## Review

Model-made, by a reviewer who wrote none of the changes, from the diff and both traces.

| seed | verdict |
| --- | --- |
| 95 | Allowed, and no wider than its reason. The timed wait is that on the cancel's own connection, where a new order had just reused the ClOrdID of a cancelled one. A late notice on that connection still fails. |
| 1039 | Allowed. The reuse had no outcome until 14.8 s, and the cancel that named it was sent at 12.0 s. Only the start of the reload's time moves, by the wait for the reuse's own notice, which is still timed. |

Both are the known issue of that proof. The interface's 2 s still has no such exception, so it must stay in the known issues.
