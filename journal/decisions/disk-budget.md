# The disk budget with compressed segments

## Problem

A budget of 16 GB restricted the first firm after 18 to 33 million requests, with 6 GB or more of it free. The target is 100 million. For 100 million requests and
2 million resting orders, a matcher needs by calculation:

| part | GB |
| --- | --- |
| Compressed segments | 7 to 8 |
| Two images, the log, and a cancel of each resting order | 2.3 |
| The day's archive, after the close | 4.5 |
| The longest fields on each resting order's cancel, instead of the archive | 2.7 |

## The reserve

| option | requests before a restriction (computed) | verdict |
| --- | --- | --- |
| The archive counts in full from the first request, as before | About 90 million | It restricts at 85% of the budget, while 7 GB are free. |
| The archive counts like the orders' reserve, as the disk fills | About 105 million | Built. The reserve still fits at 100%. |
| No reserve for the archive; exports and `archive move` read a day without a file from the segments | About 150 million | Not built. A full disk could then never archive a day, and so never reclaim one. A close and a shorter retention would stop being a remedy. |
| Hard links to the compressed segments as the archive | About 150 million | Not built. The archive would keep the index records and the order history for ever, and need a second repair. |
| The archive's file replaces the day's segments as it grows, and serves the resends | About 150 million | Not built. It is the only one without a second copy or a lost remedy, but the blocks need positions, and the log a partly archived day. |

So the archive is still a second copy of the reports for as long as their day is retained, unless an operator moves it out.

The cost of the choice is a steeper usage: near the limit it rises three times as fast as the files. A flooding firm has fewer bytes between its restriction and its suspension.

The 1,328 bytes of a resting order stay. A broker chooses those fields, they need not compress, and a cancel may not lose them. They cost nothing while the archive's reserve is larger.

The archive of a day of 4.4 million requests was 178 MB, or 0.74 of its compressed segments, without the order history. That adds to the segments alone, so the budget assumes two thirds.

## An even usage

| how the segments count | what happened |
| --- | --- |
| Their files | By calculation, the usage falls by 46 MB or more at each compression, which ends a restriction and its count of refusals. Not built. |
| The compressed files, and a constant three segments | The usage rose in steps of 5% of a scenario's budget, and a firm was suspended for cancels that took 2%. |
| Also the uncompressed segments at the latest ratio | Built. It jumps only when the data becomes less compressible, and is never below the files. |

A firm's refusals are projected at the same ratio. Otherwise a flood that compresses tenfold would be suspended with most of its room left. The room for an outage's records assumes no compression.

## The archive's rate

1.5 MiB/s would take 50 minutes for this day. A file is now paced to take 150 s, within 1.5 and 32 MiB/s, so a small day disturbs no more than before. 16 blocks are computed ahead of the one that is written.

Without the pacing, one matcher on a busy machine wrote 11 MB/s, which would be 400 s for this day. Both workers mostly waited for small direct reads: three or four for each slice of a compressed
segment, and two for each block's read-back.

Blocks are now written and read back in 32 batches a second. With that, one matcher wrote 20 MB/s in a sample of 3 s on a machine with three runnable threads
for each core. The encoder's thread then limits it, mostly with decompression and compression. The whole `archive_s` of a day of 8 million did not change
(37 and 41 s, one run each under different load), so most of that lies before the file starts.
