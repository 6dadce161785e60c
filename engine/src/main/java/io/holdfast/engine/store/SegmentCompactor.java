package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Compacts the segments that a reclaim pass has kept, as the last stage of one snapshot. The files are local to the
 * replica and take effect with that snapshot, so a crash before it is retained only leaves files to delete.
 */
public final class SegmentCompactor {
    private final Disk disk;
    private final Worker worker;
    private final StoreConfig config;
    private final ReportStore store;
    private final RetainedRecords records;
    private final long logIndex;
    private final long pass;
    private final Consumer<String> onCorruption;
    private final NavigableMap<Long, LongArrayList> locatorsBySegment = new TreeMap<>();
    private Runnable onDone = () -> {};
    private boolean isScanning;
    private boolean isAborted;

    /** Must be created in the state that the snapshot at {@code logIndex} captures. */
    public SegmentCompactor(
            Disk disk,
            Worker worker,
            StoreConfig config,
            ReportStore store,
            RetainedRecords records,
            long logIndex,
            Consumer<String> onCorruption) {
        this.disk = disk;
        this.worker = worker;
        this.config = config;
        this.store = store;
        this.records = records;
        this.logIndex = logIndex;
        this.onCorruption = onCorruption;
        this.pass = store.getSegments().getFinishedPass();
    }

    /** Requires the segments to be on disk. */
    public void startCompaction(Runnable onDone) {
        this.onDone = onDone;
        isScanning = true;
    }

    /** Submits no more tasks and never calls {@code onDone}. */
    public void abort() {
        isAborted = true;
    }

    public int doWork() {
        if (!isScanning || isAborted) {
            return 0;
        }
        // A later pass drops references that the snapshot still has, and is followed by a snapshot of its own.
        if (store.getSegments().getStartedPass() != pass || store.getCompactedPass() == pass) {
            isScanning = false;
            onDone.run();
        } else if (records.scanLocators(this::addLocator)) {
            isScanning = false;
            compactNextSegment();
        }
        return 1;
    }

    private void addLocator(long locator) {
        long segmentIndex = Locator.getPosition(locator) / config.segmentSize();
        if (segmentIndex < store.getSegments().getSweptSegmentCount()) {
            locatorsBySegment
                    .computeIfAbsent(segmentIndex, _ -> new LongArrayList())
                    .addLong(locator);
        }
    }

    private void compactNextSegment() {
        Map.Entry<Long, LongArrayList> entry = locatorsBySegment.pollFirstEntry();
        if (entry == null) {
            store.setCompactedPass(pass);
            onDone.run();
        } else {
            worker.submit(new RewriteTask(entry.getKey(), entry.getValue()));
        }
    }

    private final class RewriteTask implements Worker.Task {
        private final long segmentIndex;
        private final LongArrayList locators;
        private final @Nullable FileExtent source;
        private @Nullable FileExtent result;
        private String corruption = "";

        RewriteTask(long segmentIndex, LongArrayList locators) {
            this.segmentIndex = segmentIndex;
            this.locators = locators;
            this.source = store.findCompactedFile(segmentIndex);
        }

        @Override
        public void run() {
            long[] sortedLocators = locators.longStream().sorted().distinct().toArray();
            try {
                result = new SegmentRewrite(disk, config, source, sortedLocators).writeFile(logIndex);
            } catch (IOException e) {
                corruption = String.valueOf(e.getMessage());
            }
        }

        @Override
        public void onComplete() {
            if (isAborted) {
                return;
            }
            if (result == null) {
                onCorruption.accept(corruption);
            } else {
                store.setCompactedFile(segmentIndex, result);
            }
            compactNextSegment();
        }
    }
}
