# An empty node kept a wrong matcher count

Found by a model that checked the whole system independently.

**How it showed.** A node that had started once on an empty directory with a wrong list of matchers refused the right
`cluster.toml`.

**Cause.** The first start stored the count before any peer had confirmed it.

**Fix.** A replacement that knows no format ID has joined no cluster, and takes the count from the configuration.

**Test.** `DataDirectoryTest.acceptsAnotherMatcherCountOnlyUntilReplacementHasJoinedCluster`.

**Cost.** None.
