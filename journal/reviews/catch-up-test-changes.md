# Test changes for the catch-up and recovery fixes

| test | before | after | what allows it | commit |
| --- | --- | --- | --- | --- |
| `CanStopCommandTest.countsOnlyCurrentFollowers…` | Under a leader of cluster version 2, a follower with a note did not count. | The leader has version 4 and reports its followers itself. The case with the note is gone. | Bug 129: cluster versions below 4 are no longer served, and tests of mixed versions move to release 0.3.0. | Never throttle a follower that a commit waits for |
| `CatchUpWindowTest` | The window shrank if the commits were late too. | It shrinks if the Probes to a majority are late too. The numbers are the same. | Bug 121, of which the former signal is a cause. | The same |
