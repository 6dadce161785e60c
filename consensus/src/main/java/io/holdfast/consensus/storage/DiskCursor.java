package io.holdfast.consensus.storage;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Worker;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads durable entries from the segments on a worker, and reports those that it cannot find. It skips damaged blocks,
 * and it skips replaced entries by their term, since index and term identify an entry.
 */
final class DiskCursor implements Worker.Task {
    enum Result {
        FOUND,
        LOADING,
        /** The entries up to {@link #getLastMissingIndex} are damaged. */
        MISSING
    }

    private final LogStore store;
    private final LogGaps gaps;
    private final Worker worker;
    private final BatchScanner scanner;
    private final int loadBytes;
    private final UnsafeBuffer entries;
    private long requestedIndex = Long.MAX_VALUE;
    private long requestedTerm;
    private long indexedPosition;
    private long lastMissingIndex;
    private long loadedBytes;
    private boolean isLoading;

    /** Whether the scan started at the indexed position of the requested entry, and so cannot have passed it. */
    private boolean isFreshScan;

    // The task's data.
    private long loadPosition;
    private long position;
    private long limit;
    private boolean isRestarted;
    private boolean isInDamage;
    private long damagePosition;
    private int offset;
    private int length;

    DiskCursor(LogStore store, LogGaps gaps, Worker worker, BatchScanner scanner, StorageLimits limits, int loadBytes) {
        this.store = store;
        this.gaps = gaps;
        this.worker = worker;
        this.scanner = scanner;
        this.loadBytes = loadBytes;
        entries = new UnsafeBuffer(limits.allocateBuffer(loadBytes + limits.getMaxBatchBytes()));
    }

    /** Sets {@code range} to the durable entry {@code entryIndex} of {@code source}, and to following ones. */
    Result read(LogIndex source, long entryIndex, int maxBytes, EntryRange range) {
        if (isLoading) {
            return Result.LOADING;
        }
        long foundIndex = seekEntry(source, entryIndex);
        if (foundIndex == entryIndex) {
            wrapEntries(source, maxBytes, range);
            gaps.onEntriesRead(source, entryIndex, range.getLastIndex());
            return Result.FOUND;
        }
        if (offset < length || position >= store.getEndPosition()) {
            if (isFreshScan) {
                return reportMissing(source, entryIndex, foundIndex);
            }
            restartScan();
        }
        loadPosition = position;
        limit = store.getEndPosition();
        isLoading = true;
        worker.submit(this);
        return Result.LOADING;
    }

    /** Makes the next read go to the disk. */
    void discardEntries() {
        requestedIndex = Long.MAX_VALUE;
    }

    boolean isLoading() {
        return isLoading;
    }

    long getLastMissingIndex() {
        return lastMissingIndex;
    }

    /** Returns how many bytes have been read from disk since the previous call. */
    long pollLoadedBytes() {
        long byteCount = loadedBytes;
        loadedBytes = 0;
        return byteCount;
    }

    @Override
    public void run() {
        if (isRestarted) {
            isRestarted = false;
            scanner.discardWindow();
        }
        offset = 0;
        length = 0;
        long endPosition = Math.min(limit, position + loadBytes);
        while (position < endPosition) {
            if (scanner.loadBatch(position, limit)) {
                entries.putBytes(length, scanner.getBuffer(), scanner.getEntriesOffset(), scanner.getEntriesLength());
                length += scanner.getEntriesLength();
                position += scanner.getPaddedLength();
                isInDamage = false;
            } else {
                damagePosition = isInDamage ? damagePosition : position;
                isInDamage = true;
                position += DiskFile.BLOCK_SIZE;
            }
        }
    }

    @Override
    public void onComplete() {
        isLoading = false;
        loadedBytes += position - loadPosition;
    }

    /** Moves to the next loaded entry of {@code source} from {@code entryIndex} on. Returns its index, or the maximum. */
    private long seekEntry(LogIndex source, long entryIndex) {
        long previousPosition = indexedPosition;
        long term = source.getTerm(entryIndex);
        indexedPosition = source.getPosition(entryIndex);
        isFreshScan &= entryIndex == requestedIndex && term == requestedTerm && indexedPosition == previousPosition;
        if (entryIndex < requestedIndex || indexedPosition > position || indexedPosition < previousPosition) {
            restartScan();
        }
        requestedIndex = entryIndex;
        requestedTerm = term;
        for (; offset < length; offset += Entries.getEncodedLength(entries, offset)) {
            if (Entries.getIndex(entries, offset) >= entryIndex && isPartOf(source, offset)) {
                return Entries.getIndex(entries, offset);
            }
        }
        return Long.MAX_VALUE;
    }

    private void restartScan() {
        position = indexedPosition;
        offset = length;
        isFreshScan = true;
        isRestarted = true;
        isInDamage = false;
        damagePosition = position;
    }

    private void wrapEntries(LogIndex source, int maxBytes, EntryRange range) {
        range.wrap(entries, offset);
        boolean isExtended = true;
        while (isExtended && range.getEndOffset() < length) {
            isExtended = Entries.getIndex(entries, range.getEndOffset()) == range.getLastIndex() + 1
                    && isPartOf(source, range.getEndOffset())
                    && range.tryExtend(maxBytes);
        }
    }

    private Result reportMissing(LogIndex source, long entryIndex, long foundIndex) {
        lastMissingIndex = Math.min(foundIndex - 1, source.findLastIndexWithin(entryIndex, indexedPosition, position));
        gaps.onEntriesMissing(source, entryIndex, Math.min(lastMissingIndex, store.getDurableIndex()), damagePosition);
        discardEntries();
        return Result.MISSING;
    }

    private boolean isPartOf(LogIndex source, int entryOffset) {
        return source.hasEntry(Entries.getIndex(entries, entryOffset), Entries.getTerm(entries, entryOffset));
    }
}
