package io.holdfast.matcher.channel;

import io.holdfast.consensus.Role;
import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.Clock;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.ring.MessageQueue;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The committed entries that wait on the engine loop. They leave the ring at once, so that no role change waits for them. */
final class EntryQueue {
    private static final int MAX_ENTRIES_PER_STEP = 64;
    private static final long MAX_STEP_NS = 200_000;

    /** Between the shorter steps, polling takes a fifth of a replay's time. */
    private static final long MAX_REPLAY_STEP_NS = 1_000_000;

    private record PendingSnapshot(long index, long entryCount, Consumer<List<FileExtent>> onDurable) {}

    private final MessageQueue entries = new MessageQueue();
    private final LogChannel channel;
    private final StateMachine stateMachine;
    private final Clock clock;
    private final int ringBytes;
    private @Nullable PendingSnapshot pendingSnapshot;
    private long receivedCount;
    private long receivedBytes;
    private long finishedCount;
    private long nextPreviewCount;
    private int minPreviewBytes;
    private long busyNs;
    private long stepEndNs;
    private boolean hasBacklog;
    private long maxStepNs = MAX_REPLAY_STEP_NS;

    EntryQueue(LogChannel channel, StateMachine stateMachine, Clock clock, int ringBytes) {
        this.ringBytes = ringBytes;
        this.channel = channel;
        this.stateMachine = stateMachine;
        this.clock = clock;
    }

    static int computeQueuedBytes(int payloadLength) {
        return MessageQueue.PREFIX_LENGTH + LogChannel.ENTRY_HEADER_LENGTH + payloadLength;
    }

    /** A preview wakes the engine's helper threads, which is worth a core only once the engine is well behind. */
    void onRoleChanged(Role role, long term) {
        minPreviewBytes = switch (role) {
            case RECOVERING -> 0;
            case FOLLOWER -> ringBytes;
            case CANDIDATE, LEADER -> ringBytes / 4;
        };
        maxStepNs = role == Role.RECOVERING ? MAX_REPLAY_STEP_NS : MAX_STEP_NS;
        stateMachine.onRoleChanged(role, term);
    }

    void addEntry(DirectBuffer buffer, int offset, int length) {
        entries.appendMessage(buffer, offset, length);
        receivedCount++;
        receivedBytes += MessageQueue.PREFIX_LENGTH + length;
    }

    /** Returns the count of calls to the state machine. */
    int applyEntries() {
        if (entries.isEmpty() || !stateMachine.hasCapacity()) {
            hasBacklog = false;
            return 0;
        }
        long startNs = clock.getNanoTime();
        int stepCount = 0;
        do {
            if (finishedCount >= nextPreviewCount
                    && receivedCount - finishedCount > 1
                    && entries.getByteCount() >= minPreviewBytes) {
                previewEntries();
            }
            applyFirstEntry();
        } while (++stepCount < MAX_ENTRIES_PER_STEP
                && !entries.isEmpty()
                && clock.getNanoTime() - startNs <= maxStepNs);
        publishBusyTime(startNs);
        return stepCount;
    }

    /** The loop's other work counts for as long as an entry waits for it. */
    private void publishBusyTime(long stepStartNs) {
        long nowNs = clock.getNanoTime();
        busyNs += nowNs - (hasBacklog ? stepEndNs : stepStartNs);
        stepEndNs = nowNs;
        hasBacklog = !entries.isEmpty();
        channel.busyNs.setRelease(busyNs);
    }

    /** Starts a snapshot as soon as the entries received so far are applied. */
    void requestSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        pendingSnapshot = new PendingSnapshot(index, receivedCount, onDurable);
        startSnapshotIfDue();
    }

    /** Fails a snapshot that has not started, since the entries before it may never finish. */
    void cancelSnapshot() {
        if (pendingSnapshot != null) {
            pendingSnapshot.onDurable().accept(List.of());
            pendingSnapshot = null;
        }
    }

    void dropEntries() {
        cancelSnapshot();
        entries.clear();
        finishedCount = receivedCount;
        publishProgress();
    }

    /** The next preview is due when half of this one has been applied. */
    private void previewEntries() {
        DirectBuffer buffer = entries.getBuffer();
        long previewedCount = finishedCount;
        for (int prefixOffset = entries.getHeadOffset(); previewedCount < receivedCount; previewedCount++) {
            int offset = prefixOffset + MessageQueue.PREFIX_LENGTH;
            int length = entries.getLengthAt(prefixOffset);
            if (!stateMachine.previewEntry(
                    buffer.getLong(offset),
                    buffer,
                    offset + LogChannel.ENTRY_HEADER_LENGTH,
                    length - LogChannel.ENTRY_HEADER_LENGTH)) {
                break;
            }
            prefixOffset = offset + length;
        }
        nextPreviewCount = (finishedCount + previewedCount) / 2;
    }

    private void applyFirstEntry() {
        DirectBuffer buffer = entries.getBuffer();
        int offset = entries.getFirstOffset();
        if (stateMachine.applyEntry(
                buffer.getLong(offset),
                buffer.getLong(offset + Long.BYTES),
                buffer.getLong(offset + 2 * Long.BYTES),
                buffer,
                offset + LogChannel.ENTRY_HEADER_LENGTH,
                entries.getFirstLength() - LogChannel.ENTRY_HEADER_LENGTH)) {
            entries.removeFirst();
            finishedCount++;
            publishProgress();
            startSnapshotIfDue();
        }
    }

    private void startSnapshotIfDue() {
        PendingSnapshot snapshot = pendingSnapshot;
        if (snapshot != null && snapshot.entryCount() == finishedCount) {
            pendingSnapshot = null;
            stateMachine.startSnapshot(snapshot.index(), snapshot.onDurable());
        }
    }

    private void publishProgress() {
        channel.finishedEntryBytes.setRelease(receivedBytes - entries.getByteCount());
        channel.finishedEntryCount.setRelease(finishedCount);
        channel.toLog.requestWakeUp();
    }
}
