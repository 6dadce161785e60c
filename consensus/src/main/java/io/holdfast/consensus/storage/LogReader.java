package io.holdfast.consensus.storage;

import io.holdfast.platform.Clock;

/** A cursor over the log that reads from the cache, or else from disk on a worker. */
public final class LogReader {
    private static final long RETRY_INTERVAL_NS = 50_000_000;

    private final LogIndex index;
    private final EntryCache cache;
    private final DiskCursor cursor;
    private final Clock clock;
    private long missingIndex;
    private long retryNs;
    private boolean wasLoading;
    private long loadStartNs;

    LogReader(LogIndex index, EntryCache cache, DiskCursor cursor, Clock clock) {
        this.index = index;
        this.cache = cache;
        this.cursor = cursor;
        this.clock = clock;
    }

    /** Tells whether a read from disk is running. */
    public boolean isLoading() {
        return cursor.isLoading();
    }

    /** Returns for how long every call has found a read from disk running. */
    public long measureLoadAgeNs(long nowNs) {
        loadStartNs = wasLoading && isLoading() ? loadStartNs : nowNs;
        wasLoading = isLoading();
        return nowNs - loadStartNs;
    }

    /**
     * Sets {@code range} to the entry {@code entryIndex}, which the log must hold, and to following ones up to {@code
     * maxBytes}. Returns false while it is being loaded or repaired.
     */
    public boolean read(long entryIndex, int maxBytes, EntryRange range) {
        if (entryIndex >= cache.getFirstIndex()) {
            cache.read(entryIndex, maxBytes, range);
            return true;
        }
        if (entryIndex == missingIndex && clock.getNanoTime() - retryNs < 0) {
            return false;
        }
        DiskCursor.Result result = cursor.read(index, entryIndex, maxBytes, range);
        if (result == DiskCursor.Result.MISSING) {
            missingIndex = entryIndex;
            retryNs = clock.getNanoTime() + RETRY_INTERVAL_NS;
        }
        return result == DiskCursor.Result.FOUND;
    }
}
