package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.Worker;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Finds the full segments that one snapshot should rewrite without their purged records, and what each must keep. */
final class PurgedSegments {
    /** A damaged last record looks like padding, so a file keeps room for its repair. */
    static final int SPARE_BYTES = 2 * RecordFormat.MAX_SIZE;

    private final ReportStore store;
    private final SegmentTable segments;
    private final Disk disk;
    private final StoreConfig config;
    final boolean compressesFiles;
    private final long purgeGeneration;
    private final long endSegmentIndex;
    private LongArrayList purgedLocators = new LongArrayList();
    private long position;

    /** The new files take space beside the old ones until the snapshot is retained. */
    private long remainingBytes;

    /** Must be created in the state that the snapshot captures. */
    PurgedSegments(Disk disk, StoreConfig config, ReportStore store) {
        this.disk = disk;
        this.config = config;
        this.store = store;
        segments = store.getSegments();
        purgeGeneration = segments.getPurgeGeneration();
        endSegmentIndex = segments.isPurging() ? 0 : segments.getEndPosition() / config.segmentSize();
        compressesFiles = store.compressesSegments();
        remainingBytes = store.getSizes().getLiveBytes() / 8;
    }

    long getSegmentIndex() {
        return position / config.segmentSize();
    }

    boolean hasReachedLimit() {
        return remainingBytes < 0;
    }

    /** Moves to the next such segment. A later purge drops records that the snapshot still needs, and so ends the search. */
    boolean hasSegment() {
        while (getSegmentIndex() < endSegmentIndex && !isWorthRewriting()) {
            moveToNextSegment();
        }
        return getSegmentIndex() < endSegmentIndex
                && !hasReachedLimit()
                && segments.getPurgeGeneration() == purgeGeneration;
    }

    /**
     * Does a bounded step in the current segment. The last one returns a task that lists the records to keep, or that gives
     * {@code onDamaged} the position of a missing one.
     */
    Worker.@Nullable Task continueListing(Consumer<LongArrayList> onListed, LongConsumer onDamaged) {
        PositionRange slice = new PositionRange(position, position + config.writeSize());
        store.getPurgedRecords().forEachRecord(slice, (locator, _) -> purgedLocators.addLong(locator));
        if (slice.end() % config.segmentSize() != 0) {
            position = slice.end();
            return null;
        }
        Worker.Task task = new ListingTask(onListed, onDamaged);
        moveToNextSegment();
        return task;
    }

    private void moveToNextSegment() {
        position = (getSegmentIndex() + 1) * config.segmentSize();
        purgedLocators = new LongArrayList();
    }

    /** The index of a compacted file adds up to a third to its records. */
    private boolean isWorthRewriting() {
        long keptBytes = config.segmentSize() - segments.getPurgedBytes(getSegmentIndex());
        return getSegmentIndex() * config.segmentSize() >= segments.getReclaimPosition()
                && (keptBytes + SPARE_BYTES) * 4 / 3 < store.files.getUncompressedLength(getSegmentIndex());
    }

    private final class ListingTask implements Worker.Task {
        private final PositionRange range = new PositionRange(
                getSegmentIndex() * config.segmentSize(), (getSegmentIndex() + 1) * config.segmentSize());
        private final String path = store.files.getPath(getSegmentIndex());
        private final LongArrayList droppedLocators = purgedLocators;
        private final LongArrayList keptLocators = new LongArrayList();
        private final Consumer<LongArrayList> onListed;
        private final LongConsumer onDamaged;
        private long gapPosition;
        private long keptBytes;

        ListingTask(Consumer<LongArrayList> onListed, LongConsumer onDamaged) {
            this.onListed = onListed;
            this.onDamaged = onDamaged;
        }

        @Override
        public void run() {
            long[] dropped = droppedLocators.longStream().sorted().toArray();
            gapPosition = PurgedRecords.skipRecords(dropped, range.start() + SegmentFormat.HEADER_SIZE);
            new SegmentScanner(disk, config).readRecords(path, range, (locator, _, _) -> {
                if (Locator.getPosition(locator) == gapPosition) {
                    keptLocators.addLong(locator);
                    keptBytes += RecordFormat.getSize(locator);
                    gapPosition = PurgedRecords.skipRecords(dropped, RecordFormat.getEndPosition(locator));
                }
            });
        }

        @Override
        public void onComplete() {
            if (range.end() - gapPosition < RecordFormat.MAX_SIZE) {
                remainingBytes -= keptBytes;
                onListed.accept(keptLocators);
            } else {
                onDamaged.accept(gapPosition);
            }
        }
    }
}
