package io.holdfast.matcher.delivery;

import io.holdfast.matcher.replica.Replica;
import org.agrona.collections.Long2LongHashMap;

/**
 * For each session, an upper bound on the log index of its last request that a gateway has refused. Such a request adds a ClOrdID
 * without a report, so it invalidates the orders that another gateway has preloaded from an earlier index.
 */
final class RefusalIndexes {
    private final Replica replica;
    private final Long2LongHashMap indexesBySession = new Long2LongHashMap(0);
    private long minIndex = Long.MAX_VALUE;

    RefusalIndexes(Replica replica) {
        this.replica = replica;
    }

    /** Call it when the replica starts to serve, because its state may come from a snapshot, which has no such indexes. */
    void resetIndexes() {
        indexesBySession.clear();
        minIndex = getNextIndex();
    }

    void recordRefusal(int sessionId) {
        indexesBySession.put(sessionId, getNextIndex());
    }

    long getIndex(int sessionId) {
        return Math.max(minIndex, indexesBySession.get(sessionId));
    }

    /** An entry may be applied in several steps, and is certainly complete once the next one has started. */
    private long getNextIndex() {
        return replica.getLastEntryIndex() + 1;
    }
}
