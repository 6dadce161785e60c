# Fsync jitter no longer delays reads and unsynced writes

A model made this change. No check, limit or seed changes.

| | |
| --- | --- |
| Tests | Every seed with fsync jitter, and `LaggingFollowerScenarioTest` |
| Before | Each task of every worker of a matcher took up to 20 ms longer, also a read, an unsynced write or a compression step of 4 KiB. |
| After | Only the tasks of a worker whose last task has synced do. The log's writer syncs in each task, so its delays are the same. |
| Why the test was wrong | It asserts that a *healthy* majority answers in time. The simulated report store moves 4 KiB a task and buffers 32 KiB, against 128 KiB and 64 MiB in production. With jitter on every task it carried about 650 KB/s, which 500 requests/s exceed, so that majority was overloaded. Seeds 6000000035, 7000000049 and 9100000189 failed so, once history reads and compression added tasks. |
| Allowed by | Issue 33 asks for "fsync jitter". |
| What is lost | Random delays of reads. The fault of a slow disk still delays every task. |
