# 0.5.0 against 0.4.0 at the venue's size, on one machine

Commits 28ecaef4 (0.4.0) and b5bc8234 (0.5.0) ran alternately, in the columns' order, on one 32-vCPU AMD EPYC (Zen 3) virtual machine with 128 GiB and one disk.
It ran nothing else, but its host had other tenants. Steal time is from `/proc/stat`, and that of `steady` includes the cluster's start. Times are in ms.

```sh
holdfast bench steady failover --share-cluster --duration 12 --warm-up 6 --fault-time 15 --faults 9 \
  --fault-kinds kill,pause,partition,pause,partition,pause,partition,pause,partition
```

Numbers in parentheses are of a scenario that was invalid for its generator's lag, with a p99 of 14 ms on 0.4.0 and 22 ms on 0.5.0. They are no results.
A fault's cell is the worst wait of the whole fault, and then that of its first 150 ms.

| measure | 0.4.0, run 1 | 0.5.0, run 1 | 0.4.0, run 2 | 0.5.0, run 2 | 0.4.0, run 3 | 0.5.0, run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| `steady`: steal time, % | 16.07 | 12.99 | 1.74 | 0.08 | 0.03 | 0.07 |
| Requests/s | 150,023 | 149,784 | 149,988 | 149,827 | 149,978 | 149,909 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |
| p50 | 4.80 | (31.3) | 3.22 | 2.75 | 3.21 | 2.73 |
| p99 | 45.4 | (99.0) | 9.5 | 10.4 | 8.3 | 7.9 |
| p99.9 | 90.2 | (138.1) | 14.9 | 24.8 | 14.3 | 18.1 |
| Maximum | 130.0 | (198.0) | 34.2 | 55.1 | 20.4 | 23.0 |
| Elections | 6 | (1) | 0 | 1 | 1 | 2 |
| The gateways' CPU time per request, µs | 45.1 | (43.7) | 48.7 | 49.6 | 49.7 | 49.6 |
| The matchers', µs | 69.0 | (60.6) | 71.9 | 71.6 | 73.3 | 72.1 |
| A matcher's peak memory, MB | 2,657 | (2,516) | 2,487 | 2,548 | 2,533 | 2,596 |
| A gateway's, MB | 518 | (531) | 516 | 532 | 510 | 538 |
| `failover`: steal time, % | 16.84 | 14.20 | 0.03 | 0.03 | 0.41 | 0.58 |
| Requests/s | 149,964 | 149,996 | 150,004 | 149,952 | 149,995 | 149,969 |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 |
| Refusals | 0 | 0 | 0 | 0 | 0 | 0 |
| 1, kill | (455.4, 82.2) | 621.8, 111.3 | 46.4, 32.3 | 33.7, 24.0 | 80.2, 22.5 | 34.9, 22.1 |
| 2, pause | (346.2, 125.2) | 126.9, 126.9 | 69.0, 27.1 | 14.2, 14.1 | 18.2, 18.2 | 16.5, 16.5 |
| 3, partition | (188.9, 167.5) | 71.1, 71.1 | 18.8, 14.6 | 15.3, 15.3 | 28.2, 22.0 | 25.0, 25.0 |
| 4, pause | (160.6, 93.0) | 76.3, 71.4 | 17.0, 17.0 | 20.2, 20.2 | 17.6, 17.6 | 24.4, 24.4 |
| 5, partition | (143.9, 143.9) | 50.6, 30.5 | 24.5, 14.4 | 20.8, 20.8 | 49.4, 49.4 | 67.8, 67.8 |
| 6, pause | (133.1, 133.1) | 31.4, 31.4 | 11.4, 10.0 | 11.6, 10.9 | 83.5, 83.5 | 19.9, 12.7 |
| 7, partition | (79.6, 37.1) | 77.9, 77.9 | 15.9, 15.9 | 12.8, 12.8 | 19.4, 19.4 | 19.7, 19.7 |
| 8, pause | (40.8, 40.8) | 28.5, 14.6 | 16.0, 16.0 | 14.5, 14.5 | 17.1, 16.0 | 16.4, 12.1 |
| 9, partition | (131.2, 59.9) | 55.6, 55.6 | 22.3, 14.9 | 17.0, 17.0 | 22.2, 13.0 | 20.8, 16.8 |
| 0.5 s without a fault, median | (89.8) | 31.8 | 11.6 | 10.7 | 14.0 | 14.0 |
| The same, maximum | (160.7) | 126.9 | 17.8 | 19.2 | 92.1 | 19.6 |
| Elections beyond one for each fault | (6) | 5 | 2 | 3 | 5 | 3 |
| The killed matcher's return, s | (52.7) | 25.4 | 25.2 | 22.5 | 28.1 | 22.7 |
