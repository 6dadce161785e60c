# Load shedding

## Problem

At 600,000 requests/s, a cluster that held 300,000 gave 105,000 definitive answers a second. A request that had waited 1.1 s got a
reject or a pending notice, whose records went ahead of all orders and cost about as much. So a backlog made more of itself, for every firm alike.

## Design

| part | class | does |
| --- | --- | --- |
| Admission window | `AdmissionWindow` | Keeps the leader's apply backlog at 25 to 50 ms, so that the queue forms in the gateways. |
| Fair queue | `TransmitScheduler` | Start-time fair queueing by firm. Overdue cancels go first, in up to three of four slots. |
| Spread | `OverloadMonitor` | Weights each firm by its requests at all gateways. |
| Trigger | `OverloadDetector`, `InputBacklog` | A queue that has grown for 1 s, or a wait of 1 s (1.35 s in the socket). |
| Rejects | `SheddingPolicy` | Empties the queues of the firms that are shed, in [runs](response-runs.md). |

No part estimates the capacity. Each round trip, a gateway multiplies its window by `1 + (1/√v − e)/2`, where `v` is what one waiting
firm got in that round, and `e` is the backlog beyond 25 ms over the round's length. `e` is the same at every gateway, so at the
equilibrium `v` is too. That makes the rate fair across gateways without a message about demand.

## Options that were not built

| option | why not |
| --- | --- |
| The leader computes a rate for each firm from reported demand and measured capacity | A snapshot halves the capacity within milliseconds. A queue with a timeout needs no estimate, and also covers slow disks and links. |
| A window from the round trip alone | A disk that turns slow looks like a queue, and the window would collapse. The apply backlog has no base delay. |
| Shedding any queue that stands for a second | It rejects a broker who keeps 8,000 requests outstanding and waits for the answers. Growth tells the two apart. |
| Shedding after 0.5 s if the arrivals already amount to a second's work | It would shorten the onset, but half a second of a slow leader would cause rejects. |
| 380=4 for a cancel whose order was rejected | The gateway would have to prove that no earlier request had that ClOrdID, and brokers are told that a cancel is never given up on. |
