# A follower with a slow link kept a healthy matcher recovering

Found by seeds 4040005510 and 4040007245 of the simulation.

**How it showed.** A restarted matcher downloaded its snapshot from the faulty minority, and did not serve within 10 s. On real processes, an empty matcher
chose a follower whose output was limited to 300 kB/s for a snapshot of 119 MB, and was still recovering after 45 s.

**Cause.** A follower is preferred to the leader, and a source was given up only after 2 s without any chunk.

**Fix.** A source that has sent less than 16 MiB when the download has waited 2 s for it is replaced. So little progress is lost that
[a stall still restarts no long download](bug-stall-restarts-download.md). The same real matcher served after 8 s, and both seeds pass.

That kept a source that slowed down after its first 16 MiB. It also counted cancellations, so a download could end on the slowest source, and
only an install reset the count. `SourceRates` now measures throughout, remembers each member's rate, and restarts a download only if that is expected to halve the
remaining time. Each replacement uses up the new source's expected rate and stores one of less than half of it, so a download ends even if
every source is slow or the others refuse.

**Test.** `replacesTheSlowSourceOfADownload` and `finishesADownloadAlthoughEverySourceIsSlow` of `FaultyMinorityScenarioTest`. In the first, the matcher serves after 3 s, and without the fix after 12 s.
`replacesASourceThatSlowsDownLateInADownload` and `SourceRatesTest` cover the rest. On real processes, with sources at 3 and 1 MB/s,
the download tried each for 2 s and returned to the faster one.

**Cost.** If no source reaches 8 MiB/s, a download takes 2 s longer for each other member. If the receiver's own link slows down in
a download, the progress until then can be lost too.
