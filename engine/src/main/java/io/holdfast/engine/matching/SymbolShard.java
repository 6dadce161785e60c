package io.holdfast.engine.matching;

import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.engine.pipeline.SharedCounter;
import io.holdfast.engine.pipeline.Stage;
import io.holdfast.platform.SpinWait;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.BitUtil;

/**
 * Runs the ordinary matching logic on the orders and books of some symbols. Whatever that changes elsewhere goes to the
 * {@link ShardOutput} of the request's batch.
 */
final class SymbolShard extends Stage {
    static final int MAX_PENDING_REQUESTS = 1024;

    private static final int MAX_BATCH_SIZE = 64;

    private static final int OFFSET = 0;
    private static final int INSTRUMENT_INDEX = 1;
    private static final int ORDER = 2;
    private static final int CL_ORD_ID = 3;
    private static final int FIELD_COUNT = 4;

    private static final class Batch {
        final int[] fields = new int[MAX_BATCH_SIZE * FIELD_COUNT];
        final ShardOutput output;
        byte[] bytes = {};
        long timestampNs;
        int size;

        Batch(ShardOutput output) {
            this.output = output;
        }

        int getField(int index, int field) {
            return fields[index * FIELD_COUNT + field];
        }
    }

    /** The match thread's progress, in an object of its own so that it shares no cache line with the shard's fields. */
    private static final class Cursors {
        long addedBatchCount;
        int addedRequestCount;
        long mergedBatchCount;
        int mergedRequestCount;
    }

    private final SharedCounter publishedCount = new SharedCounter();
    private final Cursors cursors = new Cursors();
    private final SharedCounter completedCount = new SharedCounter();
    private final Batch[] batches;
    private final int batchSize;

    private final ShardRecorder recorder;
    private final Instruments instruments;
    private final ReportWriter reports;
    private final OrderMatcher matcher;
    private final RequestHandler handler;
    private final RequestPrefetcher prefetcher;
    private final PrefetchQueue queue = new PrefetchQueue(MatchingEngine.MAX_PREFETCH_LINE_COUNT);
    private final Request[] requests = new Request[MAX_BATCH_SIZE];
    private final BookVisits visits = new BookVisits(MAX_BATCH_SIZE);
    private long startedCount;

    /** Keeps the compiler from removing the reads of {@link #decodeRequests}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    SymbolShard(
            StateMemory memory,
            MatchingState shared,
            ReportSink sink,
            StorageQuota quota,
            StatusPublisher statusPublisher,
            SweepScheduler sweeps,
            PipelineConfig config) {
        batchSize = Integer.highestOneBit(Math.min(config.groupSize(), MAX_BATCH_SIZE));
        batches = new Batch[MAX_PENDING_REQUESTS / batchSize];
        Arrays.setAll(batches, _ -> new Batch(new ShardOutput(shared, sink)));
        Arrays.setAll(requests, _ -> new Request());

        recorder = new ShardRecorder(memory, shared, batches[0].output);
        MatchingState state = recorder.state;
        instruments = state.instruments;
        reports = new ReportWriter(state, recorder);
        OrderCloser closer = new OrderCloser(state, reports);
        matcher = new OrderMatcher(state, closer, sweeps, reports, Integer.MAX_VALUE);
        handler =
                new RequestHandler(
                        state, new RequestValidator(state, quota), closer, matcher, sweeps, statusPublisher, reports) {
                    @Override
                    int storeClOrdId(Request request, int hash, int order) {
                        return recorder.linkStoredClOrdId(order);
                    }
                };
        prefetcher = new RequestPrefetcher(state, recorder);
    }

    /** All requests between two merges have the same {@code bytes} and {@code timestampNs}. */
    void addRequest(byte[] bytes, int offset, int instrumentIndex, int order, int clOrdId, long timestampNs) {
        Batch batch = getBatch(cursors.addedBatchCount);
        if (cursors.addedRequestCount == 0) {
            batch.bytes = bytes;
            batch.timestampNs = timestampNs;
        }

        int first = cursors.addedRequestCount++ * FIELD_COUNT;
        batch.fields[first + OFFSET] = offset;
        batch.fields[first + INSTRUMENT_INDEX] = instrumentIndex;
        batch.fields[first + ORDER] = order;
        batch.fields[first + CL_ORD_ID] = clOrdId;
        if (cursors.addedRequestCount == batchSize) {
            publishBatch();
        }
    }

    void publishBatch() {
        if (cursors.addedRequestCount != 0) {
            getBatch(cursors.addedBatchCount).size = cursors.addedRequestCount;
            cursors.addedRequestCount = 0;
            publishedCount.setValue(++cursors.addedBatchCount);
        }
    }

    /** Applies the output of the next published request, and first matches its batch unless a helper does. */
    void mergeNextRequest(PrefetchQueue mergeQueue) {
        Batch batch = getBatch(cursors.mergedBatchCount);
        if (cursors.mergedRequestCount == 0) {
            for (int attemptCount = 0; completedCount.getValue() == cursors.mergedBatchCount; attemptCount++) {
                if (!tryRunStep()) {
                    SpinWait.backOff(attemptCount);
                }
            }
            batch.output.prefetchChanges(mergeQueue);
        }

        batch.output.applyNextRequest();
        if (++cursors.mergedRequestCount == batch.size) {
            cursors.mergedRequestCount = 0;
            cursors.mergedBatchCount++;
        }
    }

    @Override
    protected boolean hasWork() {
        return completedCount.getValue() < publishedCount.getValue();
    }

    @Override
    protected void runStep() {
        long sequence = completedCount.getValue();
        if (startedCount++ != sequence) {
            throw new IllegalStateException("batch " + sequence + " has failed on another thread");
        }

        Batch batch = getBatch(sequence);
        decodeRequests(batch);
        prefetcher.prefetchBookRoots(visits, queue);
        queue.readLines();
        prefetcher.prefetchBooks(visits, queue);
        recorder.startOutput(batch.output);
        reports.setTimestamp(batch.timestampNs);
        for (int index = 0; index < batch.size; index++) {
            applyRequest(requests[index], batch.getField(index, ORDER), batch.getField(index, CL_ORD_ID));
            batch.output.finishRequest();
        }
        completedCount.setValue(sequence + 1);
    }

    private void decodeRequests(Batch batch) {
        int sum = 0;
        for (int index = 0; index < batch.size; index++) {
            int offset = batch.getField(index, OFFSET);
            sum += batch.bytes[offset] + batch.bytes[offset + BitUtil.CACHE_LINE_LENGTH];
        }
        prefetchChecksum += sum;

        visits.count = 0;
        for (int index = 0; index < batch.size; index++) {
            Request request = requests[index];
            Instrument instrument = instruments.getInstrument(batch.getField(index, INSTRUMENT_INDEX));
            request.decodeRequest(batch.bytes, batch.getField(index, OFFSET));
            request.instrument = instrument;
            if (request.type != RequestType.CANCEL) {
                visits.addVisit(request, BookVisits.packBooks(instrument), instrument.tickSize());
            }
            prefetcher.addOrder(batch.getField(index, ORDER), request.isAmendment(), queue);
            recorder.state.policies.prefetchRecord(request.sessionId, queue);
        }
    }

    private void applyRequest(Request request, int order, int clOrdId) {
        if (request.isAmendment()) {
            recorder.setStoredClOrdId(clOrdId);
            handler.amendOrder(request, order);
        } else {
            handler.startOrder(request, order, Objects.requireNonNull(request.instrument));
        }
        matcher.matchTaker(Integer.MAX_VALUE);
    }

    private Batch getBatch(long sequence) {
        return batches[(int) sequence & (batches.length - 1)];
    }
}
