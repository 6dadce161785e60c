package io.holdfast.engine.matching.history;

import java.util.stream.IntStream;

/** Fills an empty {@link HistoryIndex} from the {@link IndexLog}, which must not change meanwhile. */
final class IndexLoader {
    private static final int MAX_ACTIVE_READ_COUNT = 8;
    private static final int SORTED_ENTRIES_PER_STEP = 100_000;

    private final HistoryIndex index;
    private final IndexLog log;
    private final HistoryStore store;
    private boolean isStarted;
    private int nextPage;
    private int activeReadCount;
    private int nextShard;

    IndexLoader(HistoryIndex index, IndexLog log, HistoryStore store) {
        this.index = index;
        this.log = log;
        this.store = store;
    }

    /** Does a bounded step, and tells whether the index is complete. */
    boolean continueLoading() {
        if (!isStarted) {
            isStarted = true;
            log.forEachPendingPage(this::loadPage);
        }
        startReads();
        KeyIndex keys = index.getKeys();
        for (int count = 0; !isReading() && nextShard < keys.getShardCount() && count < SORTED_ENTRIES_PER_STEP; ) {
            count += keys.sortShard(nextShard++);
        }
        return nextShard == keys.getShardCount();
    }

    /** Tells whether only the completion of a read lets the load go on. */
    boolean isReading() {
        return activeReadCount > 0;
    }

    private void startReads() {
        for (; activeReadCount < MAX_ACTIVE_READ_COUNT && nextPage < log.getPageCount(); activeReadCount++) {
            int endPage = Math.min(log.getPageCount(), nextPage + HistoryStore.MAX_RECORDS_PER_READ);
            long[] locators = IntStream.range(nextPage, endPage)
                    .mapToLong(log::getPageLocator)
                    .toArray();
            nextPage = endPage;
            store.startRead(locators, HistoryStore.NO_SESSION, this::onPagesRead);
        }
    }

    private void onPagesRead(byte[][] pages) {
        activeReadCount--;
        startReads();
        for (byte[] page : pages) {
            loadPage(page);
        }
    }

    private void loadPage(byte[] page) {
        IndexLog.forEachEntry(page, index::loadEntry);
    }
}
