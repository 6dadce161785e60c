# What the fixes of 0.5.0 cost the main job

Commits 28ecaef4 (0.4.0) and ea920af4 ran alternately on an otherwise idle 32-vCPU virtual machine with one disk, at the venue's size. No run had a violation or a refusal. Times are in ms.

```sh
holdfast bench steady failover --share-cluster --duration 12 --warm-up 6 --fault-time 15 --faults 9 \
  --fault-kinds kill,pause,partition,pause,partition,pause,partition,pause,partition
```

| run | release | steady p50 | steady p99 | whole fault, median | maximum | steal time |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 3.7 | 13.0 | 20.7 | 54 | 6.2% |
| 2 | 0.5.0 | 3.1 | 8.6 | 21.5 | 48 | 0.1% |
| 3 | 0.4.0 | 2.8 | 7.9 | 14.6 | 117 | 0.0% |
| 4 | 0.5.0 | 2.6 | 7.6 | 13.0 | 48 | 0.0% |
| 5 | 0.4.0 | 2.5 | 6.8 | 13.2 | 62 | 0.0% |
| 6 | 0.5.0 | 2.6 | 7.0 | 13.7 | 39 | 0.0% |

The fixes together cost nothing that these runs can show. Their effect on the capacity was not measured, nor was any fix alone.
