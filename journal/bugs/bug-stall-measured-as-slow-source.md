# A stall of a snapshot source was measured as a low rate

Found by a model that tested [the replacement of slow sources](bug-slow-source-prolongs-download.md), which caused it.

**How it showed.** After a pause of 2.5 s of a source with 100 Mbit/s, the download moved to one with 6 Mbit/s and stayed there. A pause of
1.75 s restarted a healthy download.

**Cause.** `SourceRates` counted the whole stall as part of a trial. It also set a replacement's expected rate to 0 on selecting it, so one
that timed out was never selected again.

**Fix.** One gap between chunks counts as at most 0.5 s. A selection halves the expected rate, which still bounds the number of
replacements. Only a refused request sets it to 0.

**Test.** `keepsFastSourceAfterOneStall` and `retriesReplacementsThatTimeOutABoundedNumberOfTimes` of `SourceRatesTest`.

**Cost.** A source with gaps of over 0.5 s is replaced after four gaps, which is up to 8 s. While the source is slow, a member that always
fails is tried once for each halving of its expected rate, and each attempt restarts the download.

The finder's script held in one run on real processes: the download returned to the fast source 2 s after that had timed out.
