package io.holdfast.matcher.log;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.SkippedInterval;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ClockStepEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Detects forward steps of the agreed time against the monotonic clock. A follower does so too, because the leader may fail
 * before it has logged a step. A matcher that has restarted takes the earlier steps from its peers, and from its {@link OffsetStore}.
 * See journal/decisions/clock-steps.md.
 */
final class ClockStepDetector {
    /** The agreed time moves by up to 100 ms without any step, between this matcher's clock and a peer's. */
    private static final long MIN_STEP_NS = 250_000_000;

    /** Together with that variation it stays below a step. */
    private static final long MAX_UNSTORED_CHANGE_NS = MIN_STEP_NS / 2;

    private static final int COMMAND_LENGTH = Messages.HEADER_LENGTH + ClockStepEncoder.BLOCK_LENGTH;

    private final LongSupplier agreedTimeNs;
    private final LongSupplier monotonicTimeNs;
    private final Supplier<SkippedInterval> peerStep;
    private final Consumer<SkippedInterval> announceStep;
    private final OffsetStore offsetStore;
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[Messages.LENGTH_PREFIX_SIZE + COMMAND_LENGTH]);
    private final ClockStepEncoder command = new ClockStepEncoder();

    // Bounds on the last agreed time minus the monotonic time. The thread may be descheduled between the two readings.
    private long minOffsetNs = Long.MIN_VALUE;
    private long maxOffsetNs = Long.MAX_VALUE;

    private long pendingStepNs;
    private long firstAgreedTimeNs = ReplicatedLog.NO_TIME;
    private long adoptedEndTimeNs;
    private Offset storedOffset = new Offset(0, SkippedInterval.NONE);
    private SkippedInterval lastStep = SkippedInterval.NONE;

    /** The agreed time minus the monotonic time, and the last step, which may not be logged yet. */
    record Offset(long offsetNs, SkippedInterval lastStep) {}

    interface OffsetStore {
        /** Returns what an earlier process wrote, converted to this one's monotonic time. */
        default Optional<Offset> readOffset() {
            return Optional.empty();
        }

        void writeOffset(Offset offset);
    }

    ClockStepDetector(
            LongSupplier agreedTimeNs,
            LongSupplier monotonicTimeNs,
            Supplier<SkippedInterval> peerStep,
            Consumer<SkippedInterval> announceStep,
            OffsetStore offsetStore) {
        this.offsetStore = offsetStore;
        this.peerStep = peerStep;
        this.announceStep = announceStep;
        this.agreedTimeNs = agreedTimeNs;
        this.monotonicTimeNs = monotonicTimeNs;
        entry.putInt(0, COMMAND_LENGTH);
        command.wrapAndApplyHeader(entry, Messages.LENGTH_PREFIX_SIZE, new MessageHeaderEncoder());
        offsetStore.readOffset().ifPresent(this::restoreOffset);
    }

    /** {@code nowNs} is a monotonic time that was read before this call. */
    void pollClocks(long nowNs) {
        long timeNs = agreedTimeNs.getAsLong();
        if (timeNs == ReplicatedLog.NO_TIME) {
            return;
        }
        long newMinOffsetNs = timeNs - monotonicTimeNs.getAsLong();
        long newMaxOffsetNs = timeNs - nowNs;
        if (newMinOffsetNs - MIN_STEP_NS >= maxOffsetNs) {
            addStep(newMinOffsetNs - maxOffsetNs, timeNs);
        } else if (newMaxOffsetNs + MIN_STEP_NS <= minOffsetNs) {
            addStep(newMaxOffsetNs - minOffsetNs, timeNs);
        }
        minOffsetNs = newMinOffsetNs;
        maxOffsetNs = newMaxOffsetNs;
        if (firstAgreedTimeNs == ReplicatedLog.NO_TIME) {
            firstAgreedTimeNs = timeNs;
        }
        adoptEarlierStep(peerStep.get());
        boolean hasOffsetChanged = newMinOffsetNs - MAX_UNSTORED_CHANGE_NS > storedOffset.offsetNs()
                || newMaxOffsetNs + MAX_UNSTORED_CHANGE_NS < storedOffset.offsetNs();
        if (hasOffsetChanged || !lastStep.equals(storedOffset.lastStep())) {
            storedOffset = new Offset(newMinOffsetNs, lastStep);
            offsetStore.writeOffset(storedOffset);
        }
    }

    boolean hasPendingStep() {
        return pendingStepNs >= MIN_STEP_NS;
    }

    /** Returns the log entry that holds the ClockStep of the pending step. */
    DirectBuffer getEntry() {
        return entry;
    }

    void clearPendingStep() {
        pendingStepNs = 0;
        announceStep.accept(SkippedInterval.NONE);
    }

    private void restoreOffset(Offset offset) {
        minOffsetNs = offset.offsetNs();
        maxOffsetNs = offset.offsetNs();
        addStep(
                offset.lastStep().endTimeNs() - offset.lastStep().startTimeNs(),
                offset.lastStep().endTimeNs());
        storedOffset = offset;
    }

    /** This matcher has itself seen whatever began after its first agreed time. */
    private void adoptEarlierStep(SkippedInterval step) {
        if (step.endTimeNs() > adoptedEndTimeNs && step.startTimeNs() < firstAgreedTimeNs && pendingStepNs == 0) {
            adoptedEndTimeNs = step.endTimeNs();
            addStep(step.endTimeNs() - step.startTimeNs(), step.endTimeNs());
        }
    }

    private void addStep(long stepNs, long timeNs) {
        pendingStepNs = Math.max(0, pendingStepNs + stepNs);
        command.startTimeNs(timeNs - pendingStepNs).endTimeNs(timeNs);
        lastStep = hasPendingStep() ? new SkippedInterval(timeNs - pendingStepNs, timeNs) : SkippedInterval.NONE;
        announceStep.accept(lastStep);
    }
}
