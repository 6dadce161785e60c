package io.holdfast.engine;

import io.holdfast.engine.matching.MatchingEngine;
import io.holdfast.engine.matching.stage.RequestGroup;
import io.holdfast.engine.matching.stage.RequestStages;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.engine.pipeline.SharedCounter;
import io.holdfast.engine.pipeline.Stage;
import io.holdfast.engine.pipeline.StageHelper;
import io.holdfast.platform.Worker;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Feeds entries to the stages, hands their orders to the match thread, and wakes the helpers while there is a backlog. See
 * journal/decisions/engine-pipeline.md.
 */
final class Pipeline {
    static final int NOT_FOUND = -1;

    /** The queue takes no more entries beyond this multiple of the backlog that wakes the helpers. */
    private static final int QUEUED_BACKLOG_FACTOR = 6;

    private final EngineState state;
    private final EngineListener listener;
    private final int minBacklogBytes;
    private final PreviewQueue entries;
    private final RequestStages requestStages;
    private final DecodeStage decodeStage;
    private final List<Stage> stages;
    private final StageHelper[] helpers;
    private final BooleanSupplier decodeStep = this::decodeNextGroup;
    private final PrefetchQueue queue = new PrefetchQueue(MatchingEngine.MAX_PREFETCH_LINE_COUNT);

    // The queued entries.
    private long firstSequence;
    private long firstLogIndex;
    private int entryCount;
    private final SharedCounter queuedBytes = new SharedCounter();

    // The last group that was taken.
    private @Nullable RequestGroup group;
    private long groupEndPosition;
    private boolean isGroupStarted;
    private int nextIndex;
    private long neededPosition;

    Pipeline(EngineState state, EngineListener listener, PipelineConfig config, List<Worker> workers) {
        this.state = state;
        this.listener = listener;
        minBacklogBytes = config.minBacklogBytes();
        entries = new PreviewQueue(2 * QUEUED_BACKLOG_FACTOR * minBacklogBytes);
        requestStages = state.matching.getStages();
        decodeStage = new DecodeStage(entries, requestStages.getDecoder());
        stages = List.of(decodeStage, requestStages.getIndexStage(), state.store.getChecksumStage());
        helpers = IntStream.range(0, workers.size())
                .mapToObj(index -> new StageHelper(
                        workers.get(index), listStages(index, workers.size()), this::hasBacklog, config))
                .toArray(StageHelper[]::new);
    }

    /** Returns whether the queue holds the entry afterwards. It refuses one that does not follow the last. */
    boolean previewEntry(long index, DirectBuffer buffer, int offset, int length) {
        long nextLogIndex = entryCount == 0 ? state.venue.getAppliedIndex() + 1 : firstLogIndex + entryCount;
        boolean hasRoom = entryCount < 2 || queuedBytes.getValue() < (long) QUEUED_BACKLOG_FACTOR * minBacklogBytes;
        return index < nextLogIndex || (index == nextLogIndex && hasRoom && tryAddEntry(index, buffer, offset, length));
    }

    /** Returns the offset of the entry's copy in {@link #getBuffer}. */
    int startEntry(long index, DirectBuffer buffer, int offset, int length) {
        if (entryCount == 0) {
            tryAddEntry(index, buffer, offset, length);
        }
        if (index != firstLogIndex || length != getFirstLength()) {
            throw new IllegalStateException("entry " + index + " of length " + length + " is not the previewed entry "
                    + firstLogIndex + " of length " + getFirstLength());
        }
        return entries.getStartOffset(firstSequence);
    }

    UnsafeBuffer getBuffer() {
        return entries.buffer;
    }

    /** Returns the index in {@link #getGroup} of the message at {@code offset} if it is a decoded request. Offsets must rise. */
    int startRequest(int offset) {
        skipToGroup(offset);
        RequestGroup current = getGroup();
        if (!isGroupStarted) {
            isGroupStarted = true;
            prefetchGroup(current);
        }
        while (nextIndex < current.getSize() && current.getOffset(nextIndex) <= offset) {
            if (current.getOffset(nextIndex++) == offset) {
                requestStages.startRequest(current, nextIndex - 1);
                return nextIndex - 1;
            }
        }
        return NOT_FOUND;
    }

    RequestGroup getGroup() {
        return Objects.requireNonNull(group);
    }

    void finishEntry() {
        skipToGroup(DecodeStage.END_OF_ENTRY);
        if (groupEndPosition == neededPosition) {
            requestStages.releaseGroup();
        }
        queuedBytes.setValue(queuedBytes.getValue() - getFirstLength());
        entryCount--;
        firstSequence++;
        firstLogIndex++;
    }

    boolean hasBacklog() {
        return queuedBytes.getValue() >= minBacklogBytes;
    }

    /** Without a backlog, this finishes the stages behind matching, after the reports have left. */
    void doWork() {
        if (!hasBacklog()) {
            state.flushStages();
        }
        requestStages.releaseIndex();
    }

    /** Brings the state memory up to date, and keeps the helpers from writing to it while it is captured. */
    void prepareCapture() {
        state.store.flushChecksums();
        requestStages.prepareCapture();
    }

    /** Once this returns, no helper touches the state. */
    void stopHelpers() {
        requestStages.releaseIndex();
        stages.forEach(Stage::excludeHelpers);
    }

    private List<Stage> listStages(int helperIndex, int helperCount) {
        return IntStream.range(0, stages.size())
                .filter(index -> index % helperCount == helperIndex)
                .mapToObj(stages::get)
                .toList();
    }

    private int getFirstLength() {
        return entries.getEndOffset(firstSequence) - entries.getStartOffset(firstSequence);
    }

    private boolean tryAddEntry(long index, DirectBuffer buffer, int offset, int length) {
        if (!entries.tryAddEntry(firstSequence, buffer, offset, length)) {
            return false;
        }
        firstLogIndex = index - entryCount++;
        queuedBytes.setValue(queuedBytes.getValue() + length);
        wakeHelpers();
        return true;
    }

    private void wakeHelpers() {
        if (hasBacklog()) {
            for (StageHelper helper : helpers) {
                helper.wakeUp();
            }
        }
    }

    private void skipToGroup(int offset) {
        neededPosition = DecodeStage.toPosition(firstSequence, offset);
        while (groupEndPosition - neededPosition < 0) {
            group = requestStages.takeGroup(decodeStep);
            groupEndPosition = group.getEndPosition();
            isGroupStarted = false;
            nextIndex = 0;
        }
    }

    /** Repeated requests are not decoded, because a new leader gets thousands of them. */
    private boolean decodeNextGroup() {
        if (!decodeStage.tryLock()) {
            return false;
        }
        if (!requestStages.isNextGroupDecoded()) {
            decodeStage.decodeGroup(neededPosition);
        }
        decodeStage.unlock();
        return true;
    }

    private void prefetchGroup(RequestGroup next) {
        int[] sessionIds = next.getSessionIds();
        if (next.getSize() == 0) {
            return;
        }
        state.sessions.prefetchRows(sessionIds, next.getSize(), queue);
        listener.onReportsExpected(sessionIds, next.getSize());
        prefetchSessionRecords(next, 0);
        for (int index = 0; index < next.getRecordCount(); index++) {
            state.numbering.prefetchForRecord(next.getRecordSessionIds()[index], queue);
        }

        state.matching.startGroup(next, queue);
        prefetchSessionRecords(next, 1);
        state.store.prefetchEnd(next.getSize(), queue);
        queue.readLines();
    }

    /** The lines of {@code round} 1 depend on those of round 0. */
    private void prefetchSessionRecords(RequestGroup next, int round) {
        for (int index = 0; index < next.getRecordCount(); index++) {
            state.runs.prefetchSession(next.getRecordSessionIds()[index], round, queue);
        }
        for (int index = 0; next.hasHeldRequest() && index < next.getSize(); index++) {
            state.heldRequests.prefetchSession(next.getSessionIds()[index], round, queue);
        }
    }
}
