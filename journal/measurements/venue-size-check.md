# The fixes at the venue's size

The first runs with ISINs were at 40c989b, on one quiet 32-vCPU machine: 5 matchers, 12 gateways, 4,000 sessions, 1,000 symbols of
12 characters, 2 million resting orders, and `holdfast load --rate 150000`. None had a violation or a logout.

| faults | timed load, s | worst wait, ms | BusinessMessageRejects | pending notices |
| --- | --- | --- | --- | --- |
| Two leader kills, each with a restart | 50 | 89 | 0 | 0 |
| Nine leader pauses of 1 s, with HeartBtInt=1 | 45 | 16 | 0 | 0 |
| Every matcher paused for 4 s | 22 | 5,485 | 444,094 | 286,788 |

The rejects ended 2.35 s after the outage, which is a known issue. The disks did not stall in the run with pauses, so it does not
show that heartbeats survive slow disks at this size.

The same runs at 8af4435f, again one each and without a violation or a logout:

| faults | worst wait, ms | BusinessMessageRejects | pending notices |
| --- | --- | --- | --- |
| Two leader kills | 52 | 0 | 0 |
| Nine leader pauses | 453 | 0 | 0 |
| Every matcher paused for 4 s | 6,590 | 668,827 | 356,173 |

The rejects ended 4.19 s after the outage, and that run had 58 order rejects. The 453 ms fell in the last second of the load, after the
pauses. None of these was traced.

The same runs at 1d00a627:

| faults | worst wait, ms | result |
| --- | --- | --- |
| Leader kills | 20 | No violation. |
| Leader pauses | 164 | 313,680 reports had a TransactTime that was 12.26 s from the brokers' clock. No cause was found in the product; a step of the machine's clock would explain it, but none was observed. A run at e794eaca had no violation, and a worst wait of 361 ms at a load average of 60. |
| Every matcher paused for 4 s | | No violation; 383,455 BusinessMessageRejects and 258,962 pending notices. The rejects ended 1.24 s after the outage. |

The same runs at 2ffc0509, without a violation or a logout. The rejects ended 4.49 s after the outage.

| faults | worst wait, ms | BusinessMessageRejects | pending notices |
| --- | --- | --- | --- |
| Two leader kills | 43 | 0 | 0 |
| Nine leader pauses | 26 | 0 | 0 |
| Every matcher paused for 4 s | 7,700 | 702,932 | 372,356 |

## Tests that failed once on an overloaded machine

The first two were [examined later](../bugs/intermittent-tests.md).

| test | load average | what is known |
| --- | --- | --- |
| `LeaderFaultBenchTest.measuresPartitionsUnderTheGivenFailureTimeout` | About 115 | A fault had no leader change. 32 such faults at a load of 80 each had one. The fault may have hit a matcher that had just stopped leading. |
| `RecordsTest.explainsDelayedAndRefusedRequestsAfterResetAndWithoutLeader` | 60 to 80 | The line lacked `resubmitted=true`. The cause was not found. |
| `ReleaseArchiveTest` | About 115 | `bin/package` took over the test's 60 s. The class now builds one archive instead of two. |
