package io.holdfast.consensus.storage;

import io.holdfast.platform.Worker;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A cursor over the log that reads from the cache, or else from disk on a worker. The disk also holds entries that
 * were replaced later. The cursor skips them by their term, since index and term identify an entry.
 */
public final class LogReader {
    private final LogStore store;
    private final LogIndex index;
    private final EntryCache cache;
    private final Worker worker;
    private final BatchScanner scanner;
    private final int loadBytes;
    private final UnsafeBuffer entries;
    private final Worker.Task loadTask = new LoadTask();
    private long requestedIndex = Long.MAX_VALUE;
    private long position;
    private long limit;
    private int offset;
    private int length;
    private boolean isLoading;

    LogReader(
            LogStore store,
            LogIndex index,
            EntryCache cache,
            Worker worker,
            BatchScanner scanner,
            StorageLimits limits,
            int loadBytes) {
        this.store = store;
        this.index = index;
        this.cache = cache;
        this.worker = worker;
        this.scanner = scanner;
        this.loadBytes = loadBytes;
        entries = new UnsafeBuffer(limits.allocateBuffer(loadBytes + limits.getMaxBatchBytes()));
    }

    /**
     * Sets {@code range} to the entry {@code entryIndex}, which the log must hold, and to following ones up to {@code
     * maxBytes}. Returns false while it is being loaded.
     */
    public boolean read(long entryIndex, int maxBytes, EntryRange range) {
        if (entryIndex >= cache.getFirstIndex()) {
            cache.read(entryIndex, maxBytes, range);
            return true;
        }
        if (isLoading) {
            return false;
        }
        seekEntry(entryIndex);
        if (offset == length) {
            limit = store.getEndPosition();
            isLoading = true;
            worker.submit(loadTask);
            return false;
        }
        range.wrap(entries, offset);
        boolean isExtended = true;
        while (isExtended && range.getEndOffset() < length) {
            isExtended = isLiveEntry(range.getEndOffset(), range.getLastIndex() + 1) && range.tryExtend(maxBytes);
        }
        return true;
    }

    private void seekEntry(long entryIndex) {
        long indexedPosition = index.getPosition(entryIndex);
        if (entryIndex < requestedIndex || indexedPosition > position) {
            position = indexedPosition;
            offset = length;
        }
        requestedIndex = entryIndex;
        while (offset < length && !isLiveEntry(offset, entryIndex)) {
            offset += Entries.getEncodedLength(entries, offset);
        }
    }

    private boolean isLiveEntry(int entryOffset, long entryIndex) {
        return Entries.getIndex(entries, entryOffset) == entryIndex
                && index.hasEntry(entryIndex, Entries.getTerm(entries, entryOffset));
    }

    private final class LoadTask implements Worker.Task {
        private boolean hasFailed;

        @Override
        public void run() {
            offset = 0;
            length = 0;
            long endPosition = Math.min(limit, position + loadBytes);
            do {
                hasFailed = !scanner.loadBatch(position, limit);
                if (!hasFailed) {
                    int entriesLength = scanner.getHeader().entriesLength();
                    entries.putBytes(length, scanner.getBuffer(), scanner.getEntriesOffset(), entriesLength);
                    length += entriesLength;
                    position += scanner.getPaddedLength();
                }
            } while (!hasFailed && position < endPosition);
        }

        @Override
        public void onComplete() {
            isLoading = false;
            // A segment before the log's start may have been recycled during the read.
            if (hasFailed && position >= index.getStartPosition()) {
                store.reportCorruption("the log's batch at position " + position + " is damaged");
            }
        }
    }
}
