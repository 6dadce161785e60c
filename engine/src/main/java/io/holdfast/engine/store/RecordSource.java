package io.holdfast.engine.store;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Worker;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the intact records that this replica has in memory or on disk, also while it has no usable snapshot image. */
public final class RecordSource {
    /**
     * The answer to a peer.
     *
     * @param loss names the file, if this replica must have the first record of the range and has read only damaged copies
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Response(byte[] encodedRecords, @Nullable String loss) {}

    private final int segmentSize;
    private final Worker worker;
    private final SegmentScanner scanner;

    public RecordSource(Disk disk, StoreConfig config, Worker worker) {
        this.segmentSize = config.segmentSize();
        this.worker = worker;
        this.scanner = new SegmentScanner(disk, config);
    }

    /**
     * Serves a peer's {@link MissingRecord}. {@code onRead} runs after this call.
     *
     * @param isHistoryForked whether a forced recovery may have given up what the files hold beyond the store's end
     */
    public void readRecords(
            ReportStore store,
            PositionRange requestedRange,
            long reclaimPass,
            boolean isHistoryForked,
            Consumer<Response> onRead) {
        long endPosition = isHistoryForked
                ? Math.min(requestedRange.end(), store.getSegments().getEndPosition())
                : requestedRange.end();
        if (endPosition <= requestedRange.start()) {
            worker.submit(new CallbackTask(() -> {}, () -> onRead.accept(new Response(new byte[0], null))));
            return;
        }
        PositionRange range = new PositionRange(requestedRange.start(), endPosition);
        // A replica that is behind will still compute the record, and one that is ahead may have reclaimed it.
        boolean mustHaveRecord = range.start() < store.getSegments().getEndPosition()
                && store.getSegments().countFreeingPasses() <= reclaimPass;
        RecordSet records = new RecordSet();
        Predicate<String> isUsable = store.selectUsableFiles(range.start() / segmentSize);
        startRead(store, range, records, _ -> scanner.readLocalRecords(range, isUsable, records), () -> {
            boolean isLost =
                    mustHaveRecord && !records.hasReadFailure() && records.findGap(range.start()) == range.start();
            onRead.accept(new Response(records.encodeRecords(), isLost ? store.describePosition(range.start()) : null));
        });
    }

    /** Adds the memory tail's records in {@code range} to {@code records}, and runs {@code readFiles}, on the worker. */
    void startRead(
            ReportStore store,
            PositionRange range,
            RecordSet records,
            Consumer<SegmentScanner> readFiles,
            Runnable onRead) {
        // A whole segment is too long to copy in one step, and a compacted one has no room for reclaimed records.
        boolean skipsTail = SegmentFormat.isCompacted(store.files.getPath(range.start() / segmentSize))
                || (range.end() - range.start() == segmentSize
                        && store.files.isCompressed(range.start() / segmentSize));
        long tailPosition = range.getFirstRecordPosition();
        byte[] tailBytes = skipsTail ? new byte[0] : store.copyTail(tailPosition, range.end() + RecordFormat.MAX_SIZE);
        Runnable readRecords = () -> {
            scanBytes(new UnsafeBuffer(tailBytes), tailPosition, records);
            long failureCount = scanner.getReadFailureCount();
            readFiles.accept(scanner);
            if (scanner.getReadFailureCount() > failureCount) {
                records.markReadFailure();
            }
        };
        worker.submit(new CallbackTask(readRecords, onRead));
    }

    static void scanBytes(UnsafeBuffer bytes, long startPosition, RecordHandler handler) {
        RecordFormat format = new RecordFormat();
        for (int offset = 0; offset < bytes.capacity(); offset++) {
            long locator = format.findRecord(bytes, offset, startPosition + offset);
            if (locator != RecordFormat.NO_RECORD) {
                handler.onRecord(locator, bytes, offset);
                offset += RecordFormat.getSize(locator) - 1;
            }
        }
    }
}
