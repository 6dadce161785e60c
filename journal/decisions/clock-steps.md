# Reconnect timeouts across a clock step

A reconnect timeout is a duration, but its deadline is in log time, so [a step of the majority's clocks ended it](../bugs/bug-clock-step-ends-reconnect-timeout.md).
The deadline must still pass during an outage, and then fire before the first order after it. Only the last option was built.

| option | outcome |
| --- | --- |
| A monotonic timestamp in each entry | Changes the log's format and adds 8 bytes to each entry. Monotonic clocks of two leaders cannot be compared. |
| The leader times each move, and commits its expiry | After an outage that entry races the gateways' resubmitted orders, which could trade with orders whose cancel is overdue. |
| The engine treats a long gap between two entries as a step | An outage is such a gap too. |
| The leader logs the step as a `ClockStep` entry | Chosen. It adds no entry until a clock steps, and two or three clock readings to each iteration of the consensus loop. |

- Every matcher compares the agreed time with its monotonic clock. A jump of 250 ms or more is a step; below that is the agreement's own
  variation of 100 ms. Each reading lies between two monotonic ones, so a descheduled thread does not look like a step.
- A leader proposes the step before any other command. A follower keeps it until it leads, because it cannot tell whether the last leader did.
- A follower also announces it in its `Status`. A matcher adopts an announced step only if that began before its own first agreed time, so a
  follower whose monotonic clock has jumped cannot delay the cancels under a leader that kept running.
- The entry names the skipped interval. The engine counts only the part after its previous entry, so a second report adds nothing. If an outage
  follows and the next leader noticed the step late, the cancel can be late by that delay.
- A backward step of more than 10 s shows in the timestamps, and the engine moves the deadlines back by itself. A smaller one stops log time,
  and so delays the cancel by its length. Logging that one would fire the cancel early.
