# Test changes for the catch-up and recovery fixes

| test | before | after | what allows it | commit |
| --- | --- | --- | --- | --- |
| `CanStopCommandTest.countsOnlyCurrentFollowers…` | Under a leader of cluster version 2, a follower with a note did not count. | The leader has version 4 and reports its followers itself. The case with the note is gone. | Bug 129: cluster versions below 4 are no longer served, and tests of mixed versions move to release 0.3.0. | Never throttle a follower that a commit waits for |
| `CatchUpWindowTest` | The window shrank if the commits were late too. | It shrinks if the Probes to a majority are late too. The numbers are the same. | Bug 121, of which the former signal is a cause. | The same |
| `LateReportScenarioTest.sendsNoticesWhileReportsArePausedBehindHeldNotice` | 1,000 orders paused the reports. | 12,000 do. The assertions are the same. | Bug 122: held output now pauses reports at 2 MiB. | Adapt two scenarios to the catch-up and pause rules |
| `OverloadScenarioTest`, in its expected failure | Each of 20,000 status requests had to get 150=I, even one with 380=4. | Each must get 150=I or 380=4. Without rejects, each still needs exactly one 150=I. | "A new order, replace or status request that no matcher has seen gets BusinessMessageReject (j) with 380=4 … It never executes." | The same |

The last assertion had held by chance, in a run with ten or more leader changes. Of twelve variants (8 to 14 Mbit/s; 16,000 or 20,000 requests),
five broke it before the fix of bug 121, and six after it.

`OutageHistoryScenarioTest` first compared the history with the load's summary of the outage, which ends with the timed phase. It now compares it with every
late response that the brokers recorded, with the same workload and tolerance ("Count a catch-up until its entries are acknowledged").
