package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads every record that starts in a part of one slice, from the disk and the memory tail. It belongs to one worker. */
public final class SliceReader {
    /** Receives the content of the range in order. */
    public interface MessageHandler {
        /** One or more records are missing from {@code position} on. */
        void onGap(long position);

        /** Takes the place of a report to {@code sessionId}, whether or not this replica still has it. */
        void onPurgedReport(long position, int sessionId);

        /** The message is valid during the call. */
        void onMessage(long position, DirectBuffer buffer, int offset, int length);
    }

    private final int segmentSize;
    private final SegmentScanner scanner;

    /** What a read must start with to use the buffered bytes of the previous one. Only the worker uses it. */
    private @Nullable Continuation continuation;

    private record Continuation(ReportStore store, String path, long position) {}

    public SliceReader(Disk disk, StoreConfig config) {
        this.segmentSize = config.segmentSize();
        this.scanner = new SegmentScanner(disk, config);
    }

    /** Runs on the event loop, and returns the worker's part. */
    public Runnable prepareRead(ReportStore store, PositionRange range, MessageHandler handler) {
        long tailPosition = Math.max(store.getReadablePosition(), range.getFirstRecordPosition());
        long tailEnd = range.end() + SegmentFormat.HEADER_SIZE + RecordFormat.MAX_SIZE;
        byte[] tailBytes = tailPosition < tailEnd ? store.copyTail(tailPosition, tailEnd) : new byte[0];
        Scan scan = new Scan(range, store.getSegments().hasFixedEnd(range.start() / segmentSize), handler);
        store.getPurgedRecords()
                .forEachRecord(
                        new PositionRange(range.start(), tailEnd),
                        (locator, sessionId) -> scan.purgedSessionIds.put(locator, (int) sessionId));
        long segmentIndex = range.start() / segmentSize;
        List<String> paths = List.of(store.files.getPath(segmentIndex), store.files.getPath(segmentIndex + 1));
        return () -> readRecords(store, scan, paths, tailPosition, tailBytes);
    }

    private void readRecords(ReportStore store, Scan scan, List<String> paths, long tailPosition, byte[] tailBytes) {
        PositionRange range = scan.range;
        String path = paths.getFirst();
        PositionRange fileRange = new PositionRange(range.start(), Math.min(range.end(), tailPosition));
        if (new Continuation(store, path, range.start()).equals(continuation)) {
            scanner.continueReading(path, fileRange, scan);
        } else {
            scanner.readRecords(path, fileRange, scan);
        }
        long nextSegmentPosition = range.end() + SegmentFormat.HEADER_SIZE;
        if (range.end() % segmentSize == 0 && nextSegmentPosition < tailPosition) {
            scanner.readRecords(paths.getLast(), new PositionRange(nextSegmentPosition, nextSegmentPosition + 1), scan);
        }
        RecordSource.scanBytes(new UnsafeBuffer(tailBytes), tailPosition, scan);
        scan.passPurgedRecords(Long.MAX_VALUE);
        scan.skipTo(range.end());
        // An uncompressed file may grow, and a gap may be repaired.
        boolean canContinue = path.startsWith(SegmentFormat.COMPRESSED_PATH_PREFIX) && !scan.hasGap;
        continuation = canContinue ? new Continuation(store, path, range.end()) : null;
    }

    /** Gets the intact records in and around the range, in rising order. */
    private final class Scan implements RecordHandler {
        final PositionRange range;
        final boolean hasFixedEnd;
        final MessageHandler handler;
        final NavigableMap<Long, Integer> purgedSessionIds = new TreeMap<>();
        long nextPosition;
        boolean hasGap;

        Scan(PositionRange range, boolean hasFixedEnd, MessageHandler handler) {
            this.hasFixedEnd = hasFixedEnd;
            this.range = range;
            this.handler = handler;
            nextPosition =
                    Math.max(range.start(), range.start() - range.start() % segmentSize + SegmentFormat.HEADER_SIZE);
        }

        @Override
        public void onRecord(long locator, DirectBuffer buffer, int offset) {
            passPurgedRecords(locator);
            if (advancePast(locator)) {
                handler.onMessage(
                        Locator.getPosition(locator),
                        buffer,
                        offset + RecordFormat.HEADER_SIZE,
                        Locator.getMessageLength(locator));
            }
        }

        void passPurgedRecords(long lastLocator) {
            while (!purgedSessionIds.isEmpty() && purgedSessionIds.firstKey() <= lastLocator) {
                Map.Entry<Long, Integer> purged = purgedSessionIds.pollFirstEntry();
                if (advancePast(purged.getKey())) {
                    handler.onPurgedReport(Locator.getPosition(purged.getKey()), purged.getValue());
                }
            }
        }

        /** Returns whether the record is the next one of the range. */
        boolean advancePast(long locator) {
            long position = Locator.getPosition(locator);
            // Zeros at the end of a segment are padding only if the longest or the next record did not fit there.
            int requiredSize = hasFixedEnd ? RecordFormat.MAX_SIZE : RecordFormat.getSize(locator);
            boolean followsPadding = position % segmentSize == SegmentFormat.HEADER_SIZE
                    && position - SegmentFormat.HEADER_SIZE - nextPosition < requiredSize;
            if (!followsPadding) {
                skipTo(position);
            }
            boolean isNext = position == nextPosition && position < range.end();
            nextPosition = Math.max(nextPosition, RecordFormat.getEndPosition(locator));
            return isNext;
        }

        void skipTo(long position) {
            if (nextPosition < Math.min(position, range.end())) {
                hasGap = true;
                handler.onGap(nextPosition);
                nextPosition = position;
            }
        }
    }
}
