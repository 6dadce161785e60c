package io.holdfast.consensus.storage;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Collects entries for a peer's repair: the longest readable run of one term that ends at a given entry and fits in one
 * batch. It also reads fragments outside the log, since a replica with a gap of its own may hold the last copy.
 */
public final class RepairReader {
    private final LogIndex log;
    private final Fragments fragments;
    private final EntryCache cache;
    private final DiskCursor cursor;
    private final UnsafeBuffer entries;
    private final EntryRange range = new EntryRange();
    private long nextIndex;
    private long lastIndex;
    private long term;
    private long previousTerm;
    private int length;

    RepairReader(LogIndex log, Fragments fragments, EntryCache cache, DiskCursor cursor, StorageLimits limits) {
        this.log = log;
        this.fragments = fragments;
        this.cache = cache;
        this.cursor = cursor;
        entries = new UnsafeBuffer(new byte[limits.getMaxRepairBytes()]);
    }

    public void startRead(long firstIndex, long newLastIndex, long newTerm) {
        nextIndex = firstIndex;
        lastIndex = newLastIndex;
        term = newTerm;
        length = 0;
    }

    /** Returns whether the read has ended. {@link #getLength} is then 0 if the last entry is absent or damaged. */
    public boolean continueRead() {
        LogIndex source = findSource();
        if (source == null) {
            length = 0;
            return true;
        }
        skipTo(Math.max(source.getTermStartIndex(lastIndex), source.getScanStartIndex(lastIndex)));
        while (nextIndex <= lastIndex) {
            switch (readEntry(source)) {
                case FOUND -> addEntry(source);
                case MISSING -> skipTo(cursor.getLastMissingIndex() + 1);
                case LOADING -> {
                    return false;
                }
            }
        }
        return true;
    }

    public DirectBuffer getEntries() {
        return entries;
    }

    public int getLength() {
        return length;
    }

    /** Returns the term of the entry before the first collected one. */
    public long getPreviousTerm() {
        return previousTerm;
    }

    private @Nullable LogIndex findSource() {
        return log.hasContent(lastIndex, term) ? log : fragments.findFragment(lastIndex, term);
    }

    private DiskCursor.Result readEntry(LogIndex source) {
        if (source.equals(log) && nextIndex >= cache.getFirstIndex()) {
            cache.read(nextIndex, 0, range);
            return DiskCursor.Result.FOUND;
        }
        return cursor.read(source, nextIndex, 0, range);
    }

    private void addEntry(LogIndex source) {
        if (length == 0 || length + range.getLength() > entries.capacity()) {
            length = 0;
            previousTerm = source.getTerm(nextIndex - 1);
        }
        entries.putBytes(length, range.getBuffer(), range.getOffset(), range.getLength());
        length += range.getLength();
        nextIndex++;
    }

    private void skipTo(long index) {
        if (index > nextIndex) {
            nextIndex = index;
            length = 0;
        }
    }
}
