package io.holdfast.gateway.cancel;

import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FallibleTask;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.Messages;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes held requests durable in preallocated space while the journal is bypassed, as on a full disk. The next process submits
 * them again, which changes nothing for one that has had its outcome.
 */
public final class HeldReserve {
    /** Holds the cancels among the records that memory keeps while the journal is bypassed. */
    public static final int DEFAULT_CAPACITY = 8 * 1024 * 1024;

    private static final Logger LOG = LoggerFactory.getLogger(HeldReserve.class);
    private static final long RESET_INTERVAL_NS = 10_000_000_000L;

    private final RecordStream records;
    private final ReserveFile file;
    private final Worker worker;

    /** Those that are neither committed nor on this disk. */
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();

    private long endOffset;

    /** The position of the record stream at which the file's requests end. */
    private long endPosition;

    private boolean needsReset = true;
    private long nextResetNs;
    private boolean isBusy;
    private boolean hasFailed;

    @SuppressWarnings("ArrayRecordComponent")
    private record Batch(byte[] requests, long endPosition) {}

    /** Appends the requests that an earlier process has left to {@code records}. {@code capacity} is in bytes. */
    public HeldReserve(Environment environment, RecordStream records, int capacity) {
        this.records = records;
        file = new ReserveFile(environment.getDisk(), capacity);
        worker = environment.createWorker("held-reserve");
        nextResetNs = environment.getClock().getNanoTime();
        try {
            endOffset = file.readBatches(batch ->
                    Messages.splitItems(batch).forEach(request -> endPosition = records.appendRecovered(request)));
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot read the file {}: {}", ReserveFile.PATH, e.getMessage());
        }
    }

    void addBatch(byte[] requests, long batchEndPosition) {
        batches.add(new Batch(requests, batchEndPosition));
    }

    /** Tells whether a batch up to {@code position} is not durable yet, and its write has not failed. */
    boolean isWriteAwaited(long position) {
        return !batches.isEmpty() && batches.element().endPosition() <= position;
    }

    void doWork(long nowNs) {
        removeBatches(records.getDurablePosition());
        if (isBusy) {
            return;
        }
        if (!batches.isEmpty() && records.isJournalBypassed()) {
            List<byte[]> payloads = batches.stream().map(Batch::requests).toList();
            long offset = records.getDurablePosition() >= endPosition ? 0 : endOffset;
            endPosition = batches.getLast().endPosition();
            endOffset = offset;
            runTask(() -> file.writeBatches(offset, payloads));
        } else if (needsReset && records.getDurablePosition() >= endPosition && nowNs - nextResetNs >= 0) {
            nextResetNs = nowNs + RESET_INTERVAL_NS;
            runTask(file::resetFile);
        }
    }

    private void removeBatches(long position) {
        while (isWriteAwaited(position)) {
            batches.remove();
        }
    }

    /** {@code write} returns the next {@link #endOffset}. */
    private void runTask(LongSupplier write) {
        isBusy = true;
        worker.submit(new FallibleTask(write, (offset, failure) -> {
            if (failure == null) {
                endOffset = offset;
            } else if (!hasFailed) {
                LOG.warn("Cannot write the file {}: {}", ReserveFile.PATH, failure.getMessage());
            }
            isBusy = false;
            hasFailed = failure != null;
            needsReset = hasFailed || endOffset > 0;
            removeBatches(endPosition);
        }));
    }
}
