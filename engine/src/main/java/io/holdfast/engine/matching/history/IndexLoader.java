package io.holdfast.engine.matching.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fills an empty {@link HistoryIndex} from the {@link IndexLog}, which must not change meanwhile, on the store's workers. */
final class IndexLoader {
    /** Further tasks would only wait in the store's queue, with their locators. */
    private static final int MAX_ACTIVE_TASK_COUNT = 32;

    private static final long[] NO_LOCATORS = {};

    private final HistoryIndex index;
    private final IndexLog log;
    private final HistoryStore store;
    private @Nullable Consumer<byte[][]> pageLoader;
    private int nextPage;
    private int nextSortStep;
    private int activeTaskCount;

    IndexLoader(HistoryIndex index, IndexLog log, HistoryStore store) {
        this.index = index;
        this.log = log;
        this.store = store;
    }

    /** Starts the next tasks, and tells whether the index is complete. */
    boolean continueLoading() {
        if (pageLoader == null) {
            pageLoader = index.createPageLoader();
            List<byte[]> pendingPages = new ArrayList<>();
            log.forEachPendingPage(page -> pendingPages.add(page.clone()));
            pageLoader.accept(pendingPages.toArray(byte[][]::new));
        }
        while (activeTaskCount < MAX_ACTIVE_TASK_COUNT && nextPage < log.getPageCount()) {
            int endPage = Math.min(log.getPageCount(), nextPage + HistoryStore.MAX_RECORDS_PER_READ);
            startTask(
                    IntStream.range(nextPage, endPage)
                            .mapToLong(log::getPageLocator)
                            .toArray(),
                    pageLoader);
            nextPage = endPage;
        }
        if (activeTaskCount == 0) {
            PartitionedKeyIndex keys = index.getKeys();
            while (nextSortStep < keys.getSortStepCount()) {
                int step = nextSortStep++;
                startTask(NO_LOCATORS, _ -> keys.runSortStep(step));
            }
        }
        return activeTaskCount == 0;
    }

    private void startTask(long[] locators, Consumer<byte[][]> task) {
        activeTaskCount++;
        store.startTask(locators, task, () -> activeTaskCount--);
    }
}
