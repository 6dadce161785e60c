package io.holdfast.consensus.storage;

import org.agrona.DirectBuffer;

/**
 * The term of every entry after a base, and a sparse map from an entry to a disk position at or before it. It describes
 * the log, or a fragment: consecutive entries on disk that may or may not belong to the log.
 */
final class LogIndex {
    private static final int POSITIONS_PER_SEGMENT = 64;

    private final FloorMap terms = new FloorMap();

    /** A repaired entry lies after its successors, so these values need not ascend. */
    private final FloorMap positions = new FloorMap();

    /** For each key of {@link #positions}, the lowest position of that entry and all later ones. */
    private final FloorMap startPositions = new FloorMap();

    private final int positionSpacing;
    private long baseIndex;
    private long lastIndex;
    private long lastTimestampNs;

    LogIndex(StorageLimits limits, long baseIndex, long baseTerm, long position) {
        positionSpacing = limits.segmentBytes() / POSITIONS_PER_SEGMENT;
        reset(baseIndex, baseTerm, 0, position);
    }

    /** Removes all entries. The next one goes to {@code position} or later. */
    void reset(long newBaseIndex, long baseTerm, long timestampNs, long position) {
        baseIndex = newBaseIndex;
        lastIndex = baseIndex;
        lastTimestampNs = timestampNs;
        terms.reset(baseIndex, baseTerm);
        positions.reset(baseIndex + 1, position);
        startPositions.reset(baseIndex + 1, position);
    }

    void append(long term, long timestampNs) {
        lastIndex++;
        lastTimestampNs = timestampNs;
        if (term != terms.getLastValue()) {
            if (term < terms.getLastValue()) {
                throw new IllegalStateException(
                        "entry " + lastIndex + " has term " + term + " after term " + terms.getLastValue());
            }
            terms.append(lastIndex, term);
        }
    }

    /** Appends the encoded entries from {@code start} to {@code end}. */
    void appendEntries(DirectBuffer buffer, int start, int end) {
        for (int offset = start; offset < end; offset += Entries.getEncodedLength(buffer, offset)) {
            if (Entries.getIndex(buffer, offset) != lastIndex + 1) {
                throw new IllegalStateException(
                        "entry " + Entries.getIndex(buffer, offset) + " follows entry " + lastIndex);
            }
            append(Entries.getTerm(buffer, offset), Entries.getTimestampNs(buffer, offset));
        }
    }

    /**
     * Moves the base back to that of {@code fragment}, but not before {@code minBaseIndex}. The fragment must hold the
     * base entry, whose index and term identify all entries before it too.
     */
    void prepend(LogIndex fragment, long minBaseIndex) {
        long newBaseIndex = Math.max(fragment.baseIndex, minBaseIndex);
        terms.copyRange(fragment.terms, newBaseIndex, baseIndex - 1);
        copyPositions(fragment, newBaseIndex + 1, baseIndex);
        lastTimestampNs = baseIndex == lastIndex ? fragment.lastTimestampNs : lastTimestampNs;
        baseIndex = newBaseIndex;
    }

    /** Points the entries of {@code fragment}, which this index holds, to the fragment's copy. */
    void relocate(LogIndex fragment) {
        copyPositions(fragment, Math.max(fragment.baseIndex, baseIndex) + 1, fragment.lastIndex);
    }

    /** Removes the entries from {@code index} on. */
    void truncate(long index) {
        lastIndex = index - 1;
        terms.removeAbove(lastIndex);
        positions.removeAbove(index);
        startPositions.removeAbove(index);
    }

    void addBatch(long firstIndex, long position) {
        if (firstIndex > positions.getLastKey() && position - positions.getLastValue() >= positionSpacing) {
            positions.append(firstIndex, position);
            startPositions.append(firstIndex, position);
        }
    }

    /** Returns a base at the start of a batch that keeps {@code index} and {@code trailingBytes} before it. */
    long findBaseIndex(long index, long trailingBytes) {
        long firstIndex = startPositions.getKeyByValue(getStartPosition(index) - trailingBytes);
        return Math.min(firstIndex, startPositions.getFloorKey(Math.max(index, baseIndex + 1))) - 1;
    }

    /** Removes the entries up to {@code index}. */
    void advanceBase(long index) {
        baseIndex = Math.max(baseIndex, index);
        positions.removeBelow(baseIndex + 1);
        startPositions.removeBelow(baseIndex + 1);
        terms.removeBelow(baseIndex);
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getLastTerm() {
        return terms.getLastValue();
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

    /** Like {@link #hasEntry} without the base entry, of which only the term is known. */
    boolean hasContent(long index, long term) {
        return index > baseIndex && hasEntry(index, term);
    }

    /** Returns a position from which a forward scan finds {@code index}. */
    long getPosition(long index) {
        return positions.getValue(index);
    }

    /** Returns the first entry that a scan from {@link #getPosition} finds. */
    long getScanStartIndex(long index) {
        return Math.max(baseIndex + 1, positions.getFloorKey(index));
    }

    /** Returns the last entry from {@code index} on before one whose scan starts outside the given positions. */
    long findLastIndexWithin(long index, long startPosition, long endPosition) {
        return Math.min(lastIndex, positions.findKeyOutside(index, startPosition, endPosition) - 1);
    }

    /** Returns a position at or before {@code index} and all later entries, or the log's start for a compacted entry. */
    long getStartPosition(long index) {
        return startPositions.getValue(Math.max(index, baseIndex + 1));
    }

    private void copyPositions(LogIndex fragment, long fromIndex, long toIndex) {
        positions.copyRange(fragment.positions, fromIndex, toIndex);
        startPositions.copySuffixMinimums(positions);
    }
}
