# The main job until a disk budget of 16 GB restricts firms

A model ran `holdfast bench storage-limit` on 9110fd8e: 5 matchers, 12 gateways, 4,000 sessions, 1,000 ISINs, 2 million resting orders,
150,000 requests/s and nine leader pauses. All nodes and the load shared one virtual machine with 32 AMD EPYC cores, 128 GiB and one disk.

| options | steal time | requests before the restriction | data directory then | required size at the end | Logouts | violations | resent messages compared | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--duration 20 --controls --seed 2` | 3.1% | 26.0 million | 9.5 GB | 13.7 GB | 0 | 0 | 2,933,921 | Valid |
| `--duration 45 --seed 3` | 0.5% | 33.8 million | 9.8 GB | 14.3 GB | 0 | 0 | 3,850,276 | Invalid: 17,821 BusinessMessageRejects and 19,008 pending notices |
| `--duration 20` | 11% | 33.5 million | 9.9 GB | 13.2 GB | 0 | 0 | 3,720,072 | Invalid: 747,362 rejects, 324,455 notices, and the load was not offered |
| `--duration 45 --seed 3` | 18% | 28.8 million | 10.0 GB | 14.2 GB | | | | Stopped after 480 s, between the load and the verdict |
| `--duration 20 --seed 4` | 22% | 31.4 million | 10.1 GB | 13.2 GB | | | | The same |

In the valid run, the worst wait of a pause had a median of 27 ms and a maximum of 77 ms, and 1.9 million orders were refused for the budget.
A suspension needs a required size near 15.7 GB.

The stall of the second run is unexplained. It lay outside the pauses and their recoveries, and its logs were not kept. The last two runs were meant to
trace it, but their host was too busy.

Every firm was restricted within 20 s of the first, because the load does not back off and its refusals are stored.

A run at a twentieth of the size, with 3 matchers, 2 gateways and 800 MiB, was valid too, and compared 550,316 resent messages.
