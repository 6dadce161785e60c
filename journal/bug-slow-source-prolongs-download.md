# A follower with a slow link kept a healthy matcher recovering

Found by seeds 4040005510 and 4040007245 of the simulation.

**How it showed.** A restarted matcher downloaded its snapshot from the faulty minority, and did not serve within 10 s. On real processes, an empty matcher
chose a follower whose output was limited to 300 kB/s for a snapshot of 119 MB, and was still recovering after 45 s.

**Cause.** A follower is preferred to the leader, and a source was given up only after 2 s without any chunk.

**Fix.** A source that has sent less than 16 MiB when the download has waited 2 s for it is replaced. So little progress is lost that
[a stall still restarts no long download](bug-stall-restarts-download.md). The same real matcher served after 8 s, and both seeds pass.

**What remains.** A source that slows down after its first 16 MiB is kept. Stopping it makes the matcher ask the next. `replacesASourceThatSlowsDownLateInADownload` is the expected failure.

**Test.** `replacesTheSlowSourceOfADownload` and `finishesADownloadAlthoughEverySourceIsSlow` of `FaultyMinorityScenarioTest`. In the first, the matcher serves after 3 s, and without the fix after 12 s.

**Cost.** If no source reaches 8 MiB/s, a download takes 2 s longer for each other member.
