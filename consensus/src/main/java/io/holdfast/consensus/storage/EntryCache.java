package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.EntryHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A ring that holds a suffix of the log in its encoded form. No entry wraps around the end of the ring. */
final class EntryCache {
    private static final int BYTES_PER_SLOT = 256;

    private final UnsafeBuffer ring;
    private final long[] positions;
    private final EntryHeaderEncoder header = new EntryHeaderEncoder();
    private long firstIndex;
    private long nextIndex;
    private long endPosition;

    EntryCache(StorageLimits limits) {
        ring = new UnsafeBuffer(limits.allocateBuffer(limits.cacheBytes()));
        positions = new long[limits.cacheBytes() / BYTES_PER_SLOT];
    }

    long getFirstIndex() {
        return firstIndex;
    }

    void reset(long newNextIndex) {
        firstIndex = newNextIndex;
        nextIndex = newNextIndex;
    }

    /** Removes the entries from {@code index} on. */
    void truncate(long index) {
        if (index <= firstIndex) {
            reset(index);
        } else {
            endPosition = getPosition(index);
            nextIndex = index;
        }
    }

    /** Returns false if the entry fits only by evicting one after {@code evictableIndex}. */
    boolean append(long evictableIndex, long term, long timestampNs, DirectBuffer payload, int offset, int length) {
        int encodedLength = Entries.HEADER_LENGTH + length;
        int remaining = ring.capacity() - toOffset(endPosition);
        long position = encodedLength <= remaining ? endPosition : endPosition + remaining;
        while (firstIndex < nextIndex
                && (position + encodedLength - getPosition(firstIndex) > ring.capacity()
                        || nextIndex - firstIndex == positions.length)) {
            if (firstIndex > evictableIndex) {
                return false;
            }
            firstIndex++;
        }
        header.wrap(ring, toOffset(position))
                .index(nextIndex)
                .term(term)
                .timestampNs(timestampNs)
                .payloadLength(length);
        ring.putBytes(toOffset(position) + Entries.HEADER_LENGTH, payload, offset, length);
        positions[toSlot(nextIndex++)] = position;
        endPosition = position + encodedLength;
        return true;
    }

    /** Sets {@code range} to the entry {@code index} and as many adjacent ones as fit in {@code maxBytes}. */
    void read(long index, int maxBytes, EntryRange range) {
        range.wrap(ring, toOffset(getPosition(index)));
        if (range.getLastIndex() != index || index >= nextIndex) {
            throw new IllegalStateException("the cache holds entry " + range.getLastIndex() + " for index " + index
                    + ", with nextIndex " + nextIndex);
        }
        for (long next = index + 1; next < nextIndex; next++) {
            if (toOffset(getPosition(next)) != range.getEndOffset() || !range.tryExtend(maxBytes)) {
                return;
            }
        }
    }

    /** Tells whether the entries from {@code index} on take less than a quarter of the ring. */
    boolean isNearEnd(long index) {
        return index >= nextIndex
                || (index >= firstIndex
                        && nextIndex - index < positions.length / 4
                        && endPosition - getPosition(index) < ring.capacity() / 4);
    }

    /** Returns how much of the ring the entries from {@code index} on take. The cache must hold that entry. */
    long countBytesFrom(long index) {
        return endPosition - getPosition(index);
    }

    private long getPosition(long index) {
        return positions[toSlot(index)];
    }

    private int toSlot(long index) {
        return (int) index & (positions.length - 1);
    }

    private int toOffset(long position) {
        return (int) position & (ring.capacity() - 1);
    }
}
