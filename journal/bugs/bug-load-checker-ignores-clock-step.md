# `holdfast load` did not show a step of its own machine's clock

**Found by** a model that ran the load at the venue's size, with nine leader pauses, on 1d00a627.

**Symptom.** 313,680 WRONG_TRANSACT_TIME violations, with examples of about 12.26 s, and no other violation or logout. The logs
were not kept. The same run passed on 8af4435f and e794eaca.

**Cause.** The checker converts its monotonic times with the wall clock's offset at the start. After a step of a clock that it
shares with the matchers, every later report looks wrong by that step. **That such a step occurred in that run is inferred, not observed.**

| hypothesis | evidence |
| --- | --- |
| The wall clock stepped | libfaketime stepped all processes of a cluster with five matchers by 12.26 s. The only violations were of that kind, from the first one on by 12,258 ms. |
| The machine stood still | SIGSTOP of every process for 12.26 s gave one RESPONSE_TIMEOUT, and no wrong time. |
| The agreed time ran ahead | No path was found. Each sample reads the wall clock before the monotonic clock, so a pause or a delay only lowers it, and no sample is added to another. |
| It fell behind | That needs statuses that are 12 s old from three of four peers. They share their links with the acknowledgements, so nothing would have committed for as long. |
| Timestamps stood still | The examples are a session's first violations, so they would have been just above 2 s. |

The audit at the end of such a run has about 295,000 answers. So the step would have come in the load's last fraction of a second,
which is an unexplained coincidence.

**Change.** The generator measures the steps of its wall clock and prints them. The violation stays. If it recurs,
`generator.clockStepNs` tells whether the venue is at fault.

The first version also added the step to the checker's tolerance. The reviewing model refused that: it weakened the check for the whole run and in
both directions, on an inferred cause.

**Tests.** `ClockStepTest`.

**Cost.** Recordings have format version 4, which an earlier release cannot read.

**A later attempt, on 099ba8e3, did not reproduce it.** Five matchers served 3,000 requests/s on 40 sessions, with nine leader pauses of 0.3 to 12.3 s.
None of 239,224 reports had a violation. That is far below the venue's size, so the cause stays inferred.
