package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.storage.Entries;
import io.holdfast.consensus.storage.EntryRange;
import io.holdfast.consensus.storage.LogReader;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.Clock;
import java.util.List;
import org.agrona.DirectBuffer;

/** Passes committed entries to the state machine in bounded steps. */
public final class Applier {
    private static final int MAX_ENTRIES_PER_STEP = 64;
    private static final long MAX_STEP_NS = 200_000;

    /** Applying waits for each load, so a replay needs few and large ones. */
    private static final int CHUNKS_PER_LOAD = 8;

    /** A preview covers up to this multiple of the backlog that starts it. */
    private static final int PREVIEW_FACTOR = 4;

    private final LogStore log;
    private final LogReader reader;
    private final StateMachine stateMachine;
    private final Clock clock;
    private final EntryRange range = new EntryRange();
    private long acceptedIndex;
    private long acceptedTerm;
    private long acceptedTimestampNs;
    private long nextPreviewIndex;
    private int minPreviewBytes = Integer.MAX_VALUE;
    private boolean isRunning;
    private boolean isEntryUnfinished;

    public Applier(LogStore log, StateMachine stateMachine, Clock clock) {
        this.log = log;
        this.stateMachine = stateMachine;
        this.clock = clock;
        reader = log.createReader(CHUNKS_PER_LOAD);
    }

    public DirectBuffer createDataLossEntry(long lastTimestampNs) {
        return stateMachine.createDataLossEntry(lastTimestampNs);
    }

    /** Makes {@link StateMachine#previewEntry} show the entries of a backlog of at least {@code minBytes}. */
    public void enablePreviews(int minBytes) {
        minPreviewBytes = minBytes;
    }

    /** Returns 0 while the state machine holds no usable state. */
    public long getAppliedIndex() {
        return isRunning ? acceptedIndex - stateMachine.countQueuedEntries() : 0;
    }

    public int doWork() {
        if (!isRunning || acceptedIndex >= log.getCommitIndex()) {
            return 0;
        }
        long startNs = clock.getNanoTime();
        int stepCount = 0;
        if (minPreviewBytes != Integer.MAX_VALUE
                && acceptedIndex >= nextPreviewIndex
                && log.getBytesBetween(acceptedIndex, log.getCommitIndex()) >= minPreviewBytes
                && reader.read(acceptedIndex + 1, PREVIEW_FACTOR * minPreviewBytes, range)) {
            previewEntries();
        }
        while (acceptedIndex < log.getCommitIndex()
                && stateMachine.hasCapacity()
                && reader.read(acceptedIndex + 1, 0, range)) {
            applyEntry(range.getBuffer(), range.getOffset());
            if (++stepCount == MAX_ENTRIES_PER_STEP || clock.getNanoTime() - startNs > MAX_STEP_NS) {
                break;
            }
        }
        return stepCount;
    }

    /** The next preview is due when half of this one has been applied. */
    private void previewEntries() {
        DirectBuffer buffer = range.getBuffer();
        long endIndex = Math.min(range.getLastIndex(), log.getCommitIndex());
        long index = acceptedIndex;
        for (int offset = range.getOffset();
                index < endIndex
                        && stateMachine.previewEntry(
                                index + 1,
                                buffer,
                                offset + Entries.HEADER_LENGTH,
                                Entries.getPayloadLength(buffer, offset));
                offset += Entries.getEncodedLength(buffer, offset)) {
            index++;
        }
        nextPreviewIndex = (acceptedIndex + index) / 2;
    }

    private void applyEntry(DirectBuffer buffer, int offset) {
        long term = Entries.getTerm(buffer, offset);
        long timestampNs = Entries.getTimestampNs(buffer, offset);
        int length = Entries.getPayloadLength(buffer, offset);
        isEntryUnfinished = !stateMachine.applyEntry(
                acceptedIndex + 1, term, timestampNs, buffer, offset + Entries.HEADER_LENGTH, length);
        if (!isEntryUnfinished) {
            acceptedIndex++;
            acceptedTerm = term;
            acceptedTimestampNs = timestampNs;
        }
    }

    void start(Snapshot restored) {
        acceptedIndex = restored.index();
        acceptedTerm = restored.term();
        acceptedTimestampNs = restored.timestampNs();
        isEntryUnfinished = false;
        nextPreviewIndex = 0;
        isRunning = true;
    }

    void stop() {
        isRunning = false;
        stateMachine.dropQueuedEntries();
    }

    boolean isBetweenEntries() {
        return isRunning && !isEntryUnfinished;
    }

    /** Returns a snapshot of the position after the accepted entries that has no extents yet. */
    Snapshot describePosition() {
        return new Snapshot(acceptedIndex, acceptedTerm, acceptedTimestampNs, List.of());
    }
}
