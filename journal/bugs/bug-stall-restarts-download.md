# A short stall restarted a whole snapshot download

Found by a model that tested consensus and storage, by reading.

**How it showed.** In a simulation with a stall of 200 ms every 600 ms, an empty member finished no download.

**Cause.** A source that was silent for 150 ms was given up, however much had been downloaded.

**Fix.** After the first chunk, only the usual timeout of 2 s applies.

**Test.** `CatchUpTest.finishesLongDownloadAlthoughItStallsRepeatedly`.

**Cost.** A source that hangs during a download is given up after 2 s.
