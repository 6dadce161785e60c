# Three tests that failed now and then

The failing runs were not kept, so a cause below is one that gives the same failure, not a proven one.

## `LeaderFaultBenchTest`: a fault without a leader change

Two causes were found by reading, and the test is unchanged.

- On slow disks, [a leader that had lost a gateway stayed](bug-slow-disks-keep-cut-off-leader.md). That was a fault of the product, and a cluster showed it.
- The benchmark asks for the leader at least 30 ms before a network fault starts. After an election in between, it measured a follower's fault.
  It now repeats such a trial, and counts the election as a false one. `FailoverLogsTest` covers the detection; no run was made to repeat a trial.

## `RecordsTest`: no `resubmitted=true`

Pausing the matchers one after another can cause an election, after which [a request could miss the mark](bug-audit-omits-resubmitted.md).
The test is unchanged.

## `ElectionTest.yieldsOnceWhenEveryWriteIsSlow`

It allowed 100 ms for replacing a leader whose writes take 15 ms longer, on one seed.

| extra time per write | seeds | time to the new leader |
| --- | --- | --- |
| 15 ms | 18 of 40 | 47 to 94 ms |
| 15 ms | 22 of 40 | 155 to 188 ms |
| 25 ms | 40 of 40 | 42 to 44 ms |

A write of 15 ms exceeds the margin for less than the 5 ms that a handover waits. It counts once three of five samples, at least 50 ms apart, are slow.
That slow median is deliberate: [a faster rule caused useless handovers](../decisions/handover-rule.md). The promise is 1 s and the benchmark's target 300 ms, so
the test's limit was wrong, and so was the manual's "about 100 ms". The test now runs both latencies on 40 seeds, with limits of 200 and 100 ms.

## `RecordsTest.auditsRetiredDropCopy`

It failed once at a load average of 200, on an output line that was no FIX message. By its length that was the warning that there is
no leader, which `audit` printed after one status query. The command now waits 2 s for an election to end.

## `RecordsTest` on two cores

Its four methods each started a cluster at the same time, and two commands printed nothing for 60 s. They now run one after
another, like those of the other classes that inject faults.

## `StorageBudgetTest.statusFloodRestrictsOnlyItsFirmAndAPurgeFreesTheDisk`

It failed in one of five runs, because an order was refused with 380=0 instead of 150=8. The restriction begins at any point of a batch of 20,000 status
requests. If 10,000 of them follow it, their answers use up the firm's reserve, and the next order's refusal is not stored. The test now
sends an order after every 500 of them, which fit in the smallest reserve, and requires 150=8. A first change accepted either refusal, and
[failed its review](../reviews/test-change-reviews.md#changes-after-2ee9992b).

It then timed out once at a load average of 100. The flood ran inside the fixture's wait of 60 s, and its 335,000 status requests now take 1,340 round
trips instead of 34. The flood is bounded by a count instead, like the class's order flood. Each response keeps its timeout.

## The reproduction of [`audit`'s wrong OrdStatus](bug-086-audit-pending-status.md)

The script paused three matchers, sent a sell and then a cancel of the resting buy, and waited for the fill. In 5 of 8 runs none came.
The cancel had not overtaken the sell: in the traced run the sell got its notice and then 150=8, "the request expired unexecuted", with ExecID 2,
and the cancel ExecID 3. The pause had ended in an election, and a new leader that lacks a late order gets only its expiry marker. The
interface promises such an order "its true outcome", not its execution, so the script was wrong. It now uses one matcher, which stays
leader. It held in 5 of 5 runs, and still shows the bug on 0fc5799f.
