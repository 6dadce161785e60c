# A simulator that can be slow

## Problem

Every link had the same latency and code took no time, so no seed had a leader that was slow instead of dead.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Where conditions apply | The source's egress, the link and the target's ingress, which add up. | Links alone: a capped node's links share one bandwidth. |
| Loss | The stream stops until the retransmission. | Shrinking the window too: the result would depend on a segment size that differs among networks. |
| An idle window | Its unused part decays, as in Linux. | A reset after silence only: heartbeats would keep every link warm. |
| CPU cost | It delays later writes and the next iteration. | Advancing the clock inside an iteration, which all nodes share. |
| CPU shortage | Time slices with waits between them. | A factor on the cost, which has no effect at a seed's few requests. |
| New fault types | Only seeds from 10,000,000 draw them. | Every seed: each recorded seed would get another schedule. |

## Results

With the conditions off, the traces of seeds 3, 7 and 11 were unchanged. With the new fault types, every count of seeds 1
to 60 was unchanged. Seeds 10,000,000 to 10,001,999 injected 25,425 slowdowns under the cost-based handover rule, and none
failed; nor did the next 6,000 on a later commit. No check has an exception for a slowdown.
