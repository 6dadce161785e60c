package io.holdfast.engine;

import io.holdfast.engine.matching.history.HistoryStore;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.MessageBatch;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.SpinWait;
import io.holdfast.platform.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps the order history in the report store. It has workers of its own, because matching must not wait behind a resend. */
final class StoredHistory implements HistoryStore {
    static final int WORKER_COUNT = 8;

    private static final long RETRY_INTERVAL_NS = 10_000_000;

    @SuppressWarnings("ArrayRecordComponent")
    private record Read(long[] locators, Consumer<byte[][]> task, Consumer<byte[][]> onRead, boolean isRetry) {}

    private final ReportStore store;
    private final IntFunction<Worker> workers;
    private final Supplier<MessageBatch> batchFactory;
    private final IntConsumer readListener;
    private final Deque<Slot> idleSlots = new ArrayDeque<>();

    /** Those that a request waits for come before listings and the index's load. */
    private final Deque<Read> requestReads = new ArrayDeque<>();

    private final Deque<Read> otherReads = new ArrayDeque<>();
    private final List<Read> failedReads = new ArrayList<>();

    /** A task counts itself before it checks {@link #generation}, so a cancellation either stops it or waits for it. */
    private final AtomicInteger runningTaskCount = new AtomicInteger();

    private final AtomicInteger generation = new AtomicInteger();
    private int slotCount;
    private int retryCount;
    private long nextRetryNs;
    private long requestReadCount;

    /** {@code workers} is asked for an index only when that is first needed. {@code readListener} gets the session of each read. */
    StoredHistory(
            ReportStore store,
            IntFunction<Worker> workers,
            Supplier<MessageBatch> batchFactory,
            IntConsumer readListener) {
        this.store = store;
        this.workers = workers;
        this.batchFactory = batchFactory;
        this.readListener = readListener;
    }

    @Override
    public long appendRecord(DirectBuffer buffer, int offset, int length) {
        return store.appendMessage(buffer, offset, length);
    }

    @Override
    public byte @Nullable [] copyRecentRecord(long locator) {
        if (!store.isInMemory(locator)) {
            return null;
        }
        byte[] bytes = new byte[Locator.getMessageLength(locator) + PADDING_SIZE];
        store.copyMessage(locator, new UnsafeBuffer(bytes), 0);
        return bytes;
    }

    @Override
    public void startRead(long[] locators, int sessionId, Consumer<byte[][]> onRead) {
        (sessionId == NO_SESSION ? otherReads : requestReads).add(new Read(locators, _ -> {}, onRead, false));
        if (sessionId != NO_SESSION) {
            requestReadCount++;
            readListener.accept(sessionId);
        }
        startQueuedReads();
    }

    @Override
    public void startTask(long[] locators, Consumer<byte[][]> task, Runnable onDone) {
        otherReads.add(new Read(locators, task, _ -> onDone.run(), false));
        startQueuedReads();
    }

    @Override
    public void cancelReads() {
        generation.incrementAndGet();
        for (int attemptCount = 0; runningTaskCount.get() > 0; attemptCount++) {
            SpinWait.backOff(attemptCount);
        }
        retryCount = 0;
        requestReads.clear();
        otherReads.clear();
        failedReads.clear();
    }

    @Override
    public boolean isRepairing() {
        return retryCount > 0;
    }

    long getRequestReadCount() {
        return requestReadCount;
    }

    void retryFailedReads(long nowNs) {
        if (!failedReads.isEmpty() && nowNs - nextRetryNs >= 0) {
            nextRetryNs = nowNs + RETRY_INTERVAL_NS;
            otherReads.addAll(failedReads);
            failedReads.clear();
            startQueuedReads();
        }
    }

    private void startQueuedReads() {
        while ((!requestReads.isEmpty() || !otherReads.isEmpty())
                && (!idleSlots.isEmpty() || slotCount < WORKER_COUNT)) {
            Slot slot = idleSlots.isEmpty() ? new Slot(workers.apply(slotCount++)) : idleSlots.pop();
            slot.startRead(requestReads.isEmpty() ? otherReads.remove() : requestReads.remove());
        }
    }

    private final class Slot {
        private final Worker worker;
        private final MessageBatch messages = batchFactory.get();

        Slot(Worker worker) {
            this.worker = worker;
        }

        void startRead(Read read) {
            int startGeneration = generation.get();
            messages.clear();
            for (long locator : read.locators) {
                messages.addMessage(store, locator);
            }
            worker.submit(new ResultTask<>(() -> runTask(read, startGeneration), records -> {
                boolean isDamaged = messages.isDamaged();
                if (startGeneration == generation.get() && isDamaged) {
                    onReadFailed(read, messages.getDamagedLocator());
                }
                idleSlots.push(this);
                startQueuedReads();
                if (startGeneration == generation.get() && !isDamaged) {
                    retryCount -= read.isRetry ? 1 : 0;
                    read.onRead.accept(records);
                }
            }));
        }

        /** Blocks, as {@link #readRecords} does. */
        private byte[][] runTask(Read read, int startGeneration) {
            byte[][] records = readRecords();
            runningTaskCount.incrementAndGet();
            try {
                if (startGeneration == generation.get() && !messages.isDamaged()) {
                    read.task.accept(records);
                }
            } finally {
                runningTaskCount.decrementAndGet();
            }
            return records;
        }

        private byte[][] readRecords() {
            messages.readFromDisk();
            byte[][] records = new byte[messages.isDamaged() ? 0 : messages.getMessageCount()][];
            for (int index = 0; index < records.length; index++) {
                records[index] = new byte[messages.getLength(index) + PADDING_SIZE];
                messages.getBuffer().getBytes(messages.getOffset(index), records[index], 0, messages.getLength(index));
            }
            return records;
        }

        /** The first failure starts no repair, because a snapshot may have replaced the file during the read. */
        private void onReadFailed(Read read, long damagedLocator) {
            if (read.isRetry) {
                store.markDamagedRecord(damagedLocator);
            } else {
                retryCount++;
            }
            failedReads.add(new Read(read.locators, read.task, read.onRead, true));
        }
    }
}
