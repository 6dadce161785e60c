package io.holdfast.consensus.storage;

/** The term of every entry, and a sparse map from an entry to a disk position at or before it. */
final class LogIndex {
    private static final int POSITIONS_PER_SEGMENT = 64;

    private final FloorMap terms = new FloorMap();
    private final FloorMap positions = new FloorMap();
    private final int positionSpacing;
    private long baseIndex;
    private long lastIndex;
    private long lastTimestampNs;

    LogIndex(StorageLimits limits) {
        positionSpacing = limits.segmentBytes() / POSITIONS_PER_SEGMENT;
    }

    void reset(Checkpoint checkpoint) {
        baseIndex = checkpoint.baseIndex();
        lastIndex = baseIndex;
        lastTimestampNs = checkpoint.snapshot().timestampNs();
        terms.reset(baseIndex, checkpoint.baseTerm());
        positions.reset(baseIndex + 1, checkpoint.startPosition());
    }

    void append(long term, long timestampNs) {
        lastIndex++;
        lastTimestampNs = Math.max(lastTimestampNs, timestampNs);
        if (term != terms.getLastValue()) {
            terms.append(lastIndex, term);
        }
    }

    /** Removes the entries from {@code index} on. */
    void truncate(long index) {
        lastIndex = index - 1;
        terms.removeAbove(lastIndex);
        positions.removeAbove(index);
    }

    void addBatch(long firstIndex, long position) {
        if (firstIndex > positions.getLastKey() && position - positions.getLastValue() >= positionSpacing) {
            positions.append(firstIndex, position);
        }
    }

    /** Moves the base forward to the start of a batch, and keeps {@code index} and {@code trailingBytes} before it. */
    void compact(long index, long trailingBytes) {
        long firstIndex = positions.getKeyByValue(getPosition(index) - trailingBytes);
        baseIndex = firstIndex - 1;
        positions.removeBelow(firstIndex);
        terms.removeBelow(baseIndex);
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getLastTimestampNs() {
        return lastTimestampNs;
    }

    long getTerm(long index) {
        return terms.getValue(index);
    }

    long getTermStartIndex(long index) {
        return terms.getFloorKey(index);
    }

    boolean hasEntry(long index, long term) {
        return index >= baseIndex && index <= lastIndex && getTerm(index) == term;
    }

    /** Returns a position from which a forward scan finds {@code index}, or the log's start for a compacted entry. */
    long getPosition(long index) {
        return positions.getValue(Math.max(index, baseIndex + 1));
    }

    long getStartPosition() {
        return getPosition(baseIndex);
    }
}
