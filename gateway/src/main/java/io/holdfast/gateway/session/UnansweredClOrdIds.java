package io.holdfast.gateway.session;

import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayQueue;

/** The keys of one connection's queued cancels and replaces that may lead to an open order. The cache lacks them until their response. */
final class UnansweredClOrdIds {
    /** Neither a key nor a MsgSeqNum has this value. */
    private static final long NULL_VALUE = 0;

    /** Pairs of an inbound MsgSeqNum and a key, oldest first. */
    private final LongArrayQueue entries = new LongArrayQueue(NULL_VALUE);

    private final Long2LongCounterMap countsByKey = new Long2LongCounterMap(0);
    private final Long2LongHashMap maxQuantitiesByKey = new Long2LongHashMap(-1);

    /** {@code orderQuantity} is at least that of the order which {@code key} leaves open. */
    void addKey(long key, long inboundSeqNum, long orderQuantity) {
        maxQuantitiesByKey.put(key, Math.max(maxQuantitiesByKey.get(key), orderQuantity));
        entries.addLong(inboundSeqNum);
        entries.addLong(key);
        countsByKey.incrementAndGet(key);
    }

    void removeKeysBelow(long inboundSeqNum) {
        while (!entries.isEmpty() && entries.peekLong() < inboundSeqNum) {
            entries.pollLong();
            long key = entries.pollLong();
            if (countsByKey.decrementAndGet(key) == 0) {
                maxQuantitiesByKey.remove(key);
            }
        }
    }

    boolean containsKey(long key) {
        return countsByKey.containsKey(key);
    }

    /** Returns the largest quantity that was added with {@code key}, which must be present. */
    long getMaxOrderQuantity(long key) {
        return maxQuantitiesByKey.get(key);
    }
}
