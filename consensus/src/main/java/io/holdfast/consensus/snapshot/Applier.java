package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.ReplicatedLog;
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

    /** The rest of a leader's iteration is some 30 system calls, which a backlog must spread over more entries. */
    private static final long MAX_BACKLOG_STEP_NS = 1_000_000;

    private static final int MIN_BACKLOG_ENTRIES = 4;
    /** Applying waits for each load, so a replay needs few and large ones. */
    private static final int CHUNKS_PER_LOAD = 8;

    private static final int MAX_PREVIEW_BYTES = 3 * ReplicatedLog.MAX_ENTRY_LENGTH;

    private final LogStore log;
    private final LogReader reader;
    private final StateMachine stateMachine;
    private final Clock clock;
    private final EntryRange range = new EntryRange();
    private long appliedIndex;
    private long nextPreviewIndex;
    private long appliedTerm;
    private long appliedTimestampNs;
    private boolean isRunning;
    private boolean isEntryUnfinished;

    public Applier(LogStore log, StateMachine stateMachine, Clock clock) {
        this.log = log;
        this.stateMachine = stateMachine;
        this.clock = clock;
        reader = log.createReader(CHUNKS_PER_LOAD);
    }

    /** Returns 0 while the state machine holds no usable state. */
    public long getAppliedIndex() {
        return appliedIndex;
    }

    public int doWork() {
        if (!isRunning || appliedIndex >= log.getCommitIndex()) {
            return 0;
        }
        long startNs = clock.getNanoTime();
        long maxStepNs = log.getCommitIndex() - appliedIndex >= MIN_BACKLOG_ENTRIES ? MAX_BACKLOG_STEP_NS : MAX_STEP_NS;
        int stepCount = 0;
        while (appliedIndex < log.getCommitIndex()
                && reader.read(appliedIndex + 1, isPreviewDue() ? MAX_PREVIEW_BYTES : 0, range)) {
            if (isPreviewDue()) {
                previewEntries();
            }
            applyEntry(range.getBuffer(), range.getOffset());
            if (++stepCount == MAX_ENTRIES_PER_STEP || clock.getNanoTime() - startNs > maxStepNs) {
                break;
            }
        }
        return stepCount;
    }

    private boolean isPreviewDue() {
        return appliedIndex >= nextPreviewIndex && log.getCommitIndex() - appliedIndex > 1;
    }

    /** The next preview is due when half of this one has been applied. */
    private void previewEntries() {
        DirectBuffer buffer = range.getBuffer();
        long lastIndex = Math.min(range.getLastIndex(), log.getCommitIndex());
        long index = appliedIndex;
        int offset = range.getOffset();
        while (index < lastIndex
                && stateMachine.previewEntry(
                        index + 1, buffer, offset + Entries.HEADER_LENGTH, Entries.getPayloadLength(buffer, offset))) {
            offset += Entries.getEncodedLength(buffer, offset);
            index++;
        }
        nextPreviewIndex = (appliedIndex + index) / 2;
    }

    private void applyEntry(DirectBuffer buffer, int offset) {
        long term = Entries.getTerm(buffer, offset);
        long timestampNs = Entries.getTimestampNs(buffer, offset);
        int length = Entries.getPayloadLength(buffer, offset);
        isEntryUnfinished = !stateMachine.applyEntry(
                appliedIndex + 1, term, timestampNs, buffer, offset + Entries.HEADER_LENGTH, length);
        if (!isEntryUnfinished) {
            appliedIndex++;
            appliedTerm = term;
            appliedTimestampNs = timestampNs;
        }
    }

    void start(Snapshot restored) {
        appliedIndex = restored.index();
        nextPreviewIndex = 0;
        appliedTerm = restored.term();
        appliedTimestampNs = restored.timestampNs();
        isEntryUnfinished = false;
        isRunning = true;
    }

    void stop() {
        isRunning = false;
        appliedIndex = 0;
    }

    boolean isBetweenEntries() {
        return isRunning && !isEntryUnfinished;
    }

    /** Returns a snapshot of the current position that has no extents yet. */
    Snapshot describePosition() {
        return new Snapshot(appliedIndex, appliedTerm, appliedTimestampNs, List.of());
    }
}
