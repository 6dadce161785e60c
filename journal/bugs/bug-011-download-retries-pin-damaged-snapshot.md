# Download retries kept a damaged snapshot current

Found by a model that tested consensus and storage.

**How it showed.** A lagging matcher downloaded a damaged image 586 times in 30 s. Its sources had written good ones, but
their checkpoints still named the damaged ones, so after a restart none recovered.

**Cause.** A new snapshot becomes current only while no download runs, and each retry renewed that lease.

**Fix.** A source refuses new downloads while a written snapshot waits. Running ones keep their lease. The leader also no
longer counts a follower that needs a snapshot as healthy, so `can-stop` does not.

**Test.** `CatchUpTest.replacesDamagedSnapshotsThatAFollowerKeepsDownloading` and
`countsFollowerThatNeedsSnapshotAsUnhealthy`.

**Cost.** A second download from the same source can wait until 2 s after the first has ended.
