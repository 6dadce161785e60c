package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads every record that starts in a part of one slice, from the disk and the memory tail. It belongs to one worker. */
public final class SliceReader {
    /** Receives the content of the range in order. */
    public interface MessageHandler {
        /** One or more records are missing from {@code position} on. */
        void onGap(long position);

        /** The message is valid during the call. */
        void onMessage(long position, DirectBuffer buffer, int offset, int length);
    }

    private final int segmentSize;
    private final SegmentScanner scanner;

    public SliceReader(Disk disk, StoreConfig config) {
        this.segmentSize = config.segmentSize();
        this.scanner = new SegmentScanner(disk, config);
    }

    /** Runs on the event loop, and returns the worker's part. */
    public Runnable prepareRead(ReportStore store, PositionRange range, MessageHandler handler) {
        long tailPosition = Math.max(store.getReadablePosition(), range.getFirstRecordPosition());
        long tailEnd = range.end() + SegmentFormat.HEADER_SIZE + RecordFormat.MAX_SIZE;
        byte[] tailBytes = tailPosition < tailEnd ? store.copyTail(tailPosition, tailEnd) : new byte[0];
        return () -> readRecords(new Scan(range, handler), tailPosition, tailBytes);
    }

    private void readRecords(Scan scan, long tailPosition, byte[] tailBytes) {
        PositionRange range = scan.range;
        readFile(range.start(), Math.min(range.end(), tailPosition), scan);
        long nextSegmentPosition = range.end() + SegmentFormat.HEADER_SIZE;
        if (range.end() % segmentSize == 0 && nextSegmentPosition < tailPosition) {
            readFile(nextSegmentPosition, nextSegmentPosition + 1, scan);
        }
        RecordSource.scanBytes(new UnsafeBuffer(tailBytes), tailPosition, scan);
        scan.skipTo(range.end());
    }

    private void readFile(long startPosition, long endPosition, Scan scan) {
        long segmentIndex = startPosition / segmentSize;
        scanner.readRecords(SegmentFormat.getPath(segmentIndex), new PositionRange(startPosition, endPosition), scan);
    }

    /** Gets the intact records in and around the range, in rising order. */
    private final class Scan implements RecordHandler {
        final PositionRange range;
        final MessageHandler handler;
        long nextPosition;

        Scan(PositionRange range, MessageHandler handler) {
            this.range = range;
            this.handler = handler;
            nextPosition =
                    Math.max(range.start(), range.start() - range.start() % segmentSize + SegmentFormat.HEADER_SIZE);
        }

        @Override
        public void onRecord(long locator, DirectBuffer buffer, int offset) {
            long position = Locator.getPosition(locator);
            // Zeros at the end of a segment are padding only if the next segment's first record did not fit there.
            boolean followsPadding = position % segmentSize == SegmentFormat.HEADER_SIZE
                    && position - SegmentFormat.HEADER_SIZE - nextPosition < RecordFormat.getSize(locator);
            if (!followsPadding) {
                skipTo(position);
            }
            if (position == nextPosition && position < range.end()) {
                handler.onMessage(
                        position, buffer, offset + RecordFormat.HEADER_SIZE, Locator.getMessageLength(locator));
            }
            nextPosition = Math.max(nextPosition, RecordFormat.getEndPosition(locator));
        }

        void skipTo(long position) {
            if (nextPosition < Math.min(position, range.end())) {
                handler.onGap(nextPosition);
                nextPosition = position;
            }
        }
    }
}
