package io.holdfast.gateway.session;

import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongArrayQueue;

/** The keys of one connection's queued cancels that may lead to an open order. The cache lacks them until their response. */
final class UnansweredClOrdIds {
    /** Neither a key nor a MsgSeqNum has this value. */
    private static final long NULL_VALUE = 0;

    /** Pairs of an inbound MsgSeqNum and a key, oldest first. */
    private final LongArrayQueue entries = new LongArrayQueue(NULL_VALUE);

    private final Long2LongCounterMap countsByKey = new Long2LongCounterMap(0);

    void addKey(long key, long inboundSeqNum) {
        entries.addLong(inboundSeqNum);
        entries.addLong(key);
        countsByKey.incrementAndGet(key);
    }

    void removeKeysBelow(long inboundSeqNum) {
        while (!entries.isEmpty() && entries.peekLong() < inboundSeqNum) {
            entries.pollLong();
            countsByKey.decrementAndGet(entries.pollLong());
        }
    }

    boolean containsKey(long key) {
        return countsByKey.containsKey(key);
    }
}
