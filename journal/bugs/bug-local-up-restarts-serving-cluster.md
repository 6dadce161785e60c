# The first `local up` restarted a serving cluster

**Found by** a model that tested the local commands.

**How it showed.** A cluster that had been started with `local start` alone was serving. The first `local up` stopped every node.

**Cause.** [An earlier fix](bug-local-start-prevents-format.md) stopped the nodes before it read their identities, because it took
the lock of each data directory.

**Fix.** `local up` reads the identity files without the lock, and stops nodes only if none is formatted or has joined a cluster.

**Test.** `StoppedClusterTest.firstLocalUpRestartsNoNodeOfFormattedCluster`.

**Cost.** None.
