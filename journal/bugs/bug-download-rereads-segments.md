# Each attempt of a download read every local segment again

Found by a model that tested consensus and storage, by reading.

**How it showed.** In an engine test, a matcher without a usable image read its segments for each offer. By reading, the source can
replace its snapshot meanwhile, so a read that outlasts a snapshot cycle makes every attempt fail. That needs about 10 GB of segments
at peak flow, and was not run.

**Cause.** `DownloadPlanner` kept no result.

**Fix.** It remembers the segments that it has found intact. The scrub covers them after the install.

**Test.** `ReportRepairTest.readsNoIntactSegmentAgainForARepeatedDownload`.

**Cost.** Its read buffers, about 0.5 MiB, stay allocated.
