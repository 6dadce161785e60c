# Commit 03452766 against release 0.3.0

Release 0.4.0 is slower. The likely cause is the [order history](../decisions/order-history.md), which lowers the engine's own rate from 0.89 to 0.47 million requests/s.
Each release ran `steady failover --share-cluster --duration 12 --warm-up 6 --faults 4 --idle-restart` three times, alternately, without a violation.
Cells are the median and the range. The vCPUs waited up to 17 s a run for the host with 0.3.0, and up to 5 s with 0.4.0.

| measure | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Steady p50 | 2.0 (1.6–2.0) | 3.5 (3.1–3.7) |
| Steady p99 | 6.2 (5.9–6.4) | 32 (16–41) |
| Median of 4 leader faults | 18 (16–22) | 25 (23–26) |
| Worst of 4 leader faults | 39 (25–86) | 32 (29–38) |
