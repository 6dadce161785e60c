# The report index leaves the state

## Problem

The index took 8.06 bytes per report in memory and in each image, for up to six days. At 100 million requests a day that is 5.8 GB.

## Options

Reclaiming, purging and the trimming of runs are steps of the log, and they search the index by position. None of them may wait for the disk.

| option | bytes per report in the state | verdict |
| --- | --- | --- |
| Files of their own | 0.1 | Not built: they would need their own scrub, repair, download and backup. |
| Every full node as a record of the store | 0.1 | Not built: a reclaim pass would read the nodes of undelivered reports, and a purge would change stored ones. |
| No leaf for a node with a purgeable report | Up to 8 | Not built: a broker that polls with status requests would keep every node. |
| Leaves of confirmed reports of one day, with the purgeable elements resident | 0.44 | Built. |

A leaf ends at a close and has only reports whose delivery cannot be revoked. So a pass drops it whole, and knows that from its first position. Its record follows its reports in the
store, so it is never reclaimed before them. A repair needs no locator above the reclaim position, where it finds missing records by the gaps.

A broker confirms a report three HeartBtInts later. So 90 s of reports stay in the state, which is 130 MB at the venue's peak.

## Migration

No region changes. Each time that a stream grows by a leaf's length, it gives up to four leaves away. So an index from cluster version 4 leaves at three times the rate of its session's new
reports, and that of an idle session leaves with its day. A pass at the activation would free it sooner, for one more kind of background work.

## Cost

- A resend of old reports reads one or two leaves first, and then resolves its range again.
- Status answers and refusals keep their 8 bytes.
