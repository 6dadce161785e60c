package io.holdfast.matcher.log;

import io.holdfast.config.Metrics;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.matcher.channel.EngineProxy;
import io.holdfast.matcher.channel.EntryCodec;
import io.holdfast.platform.BatchInterval;
import io.holdfast.platform.ring.MessageQueue;
import io.holdfast.protocol.ClusterVersion;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongLongConsumer;

/**
 * Turns the gateways' commands into log entries. An entry from the engine, with the commands of operators and of the
 * leader, overtakes them. A refused entry stays, so neither a campaign nor an aborted handover loses a command.
 */
final class EntryProposer implements EngineProxy.Listener {
    /** In full entries. Matching them takes far longer than a commit, so the engine never waits for the log. */
    private static final int MAX_BACKLOG_ENTRY_COUNT = 8;

    /** In full entries. A failover's backlog is smaller, so only that of an outage or an overload is compressed. */
    private static final int MIN_COMPRESSED_BACKLOG_ENTRY_COUNT = 4;

    /** In full entries per window. At such a flow the log's bytes delay a commit more than compression; see journal/measurements/matcher-rate.md. */
    private static final int MIN_COMPRESSED_FLOW_ENTRY_COUNT = 16;

    /** Long enough that a failover's backlog does not count as such a flow. */
    private static final long FLOW_WINDOW_NS = 100_000_000;

    private static final int MIN_COMPRESSED_LENGTH = 512;

    /** An entry costs every member several system calls, and one that follows another closely waits for the same fsync. */
    private static final long MIN_ENTRY_INTERVAL_NS = 200_000;

    /** On a slow network the interval follows the commit latency, since more segments only lengthen the round trip. */
    private static final int ENTRIES_PER_COMMIT = 6;

    private static final long MAX_ENTRY_INTERVAL_NS = 800_000;
    private static final int SMOOTHED_COMMIT_COUNT = 64;

    private final EntryCodec codec = new EntryCodec();
    private final BatchInterval entryInterval =
            new BatchInterval(ENTRIES_PER_COMMIT, MIN_ENTRY_INTERVAL_NS, MAX_ENTRY_INTERVAL_NS, SMOOTHED_COMMIT_COUNT);
    private final ReplicatedLog log;
    private final QuorumLagThrottle throttle;
    private final ClockStepDetector clockSteps;
    private final int maxEntryLength;
    private final LongLongConsumer onEngineEntryProposed;
    private final IntConsumer onBytesReleased;
    private final Metrics.Histogram commitLatency;

    /** Its layout is that of an entry's payload. */
    private final MessageQueue commands = new MessageQueue();

    private final MessageQueue engineEntry = new MessageQueue();

    // One element for each entry of this leadership that is not yet applied.
    private final LongArrayQueue unappliedIndexes = new LongArrayQueue();
    private final LongArrayQueue unappliedLengths = new LongArrayQueue();
    private final LongArrayQueue proposalTimesNs = new LongArrayQueue();

    private Role role = Role.RECOVERING;
    private long engineEntryNumber;
    private long unappliedBytes;
    private long flowWindowIndex;
    private long flowWindowBytes;
    private long previousFlowWindowBytes;
    private boolean wasRefused;
    private long nextEntryNs = Long.MIN_VALUE;
    private long pauseEndNs = Long.MIN_VALUE;

    EntryProposer(
            ReplicatedLog log,
            ClockStepDetector clockSteps,
            int maxEntryLength,
            LongLongConsumer onEngineEntryProposed,
            IntConsumer onBytesReleased,
            Metrics metrics) {
        this.log = log;
        throttle = new QuorumLagThrottle(maxEntryLength);
        this.clockSteps = clockSteps;
        this.maxEntryLength = maxEntryLength;
        this.onEngineEntryProposed = onEngineEntryProposed;
        this.onBytesReleased = onBytesReleased;
        commitLatency = metrics.addHistogram("commit_latency_seconds", "From the proposal of an entry to its apply.");
    }

    /** The engine later tells the gateways of the same change, and so they resubmit what is dropped here. */
    @Override
    public void onRoleChanged(Role newRole) {
        if (role != Role.CANDIDATE || newRole != Role.LEADER) {
            releaseCommands(commands.getByteCount());
            engineEntry.clear();
            unappliedIndexes.clear();
            unappliedLengths.clear();
            proposalTimesNs.clear();
            unappliedBytes = 0;
            throttle.clearEntries();
        }
        role = newRole;
    }

    /** The engine sends one entry at a time, so an earlier one is of a leadership that it has given up. */
    @Override
    public void onProposal(long term, long entryNumber, DirectBuffer buffer, int offset, int length) {
        if (role == Role.LEADER && term == log.getTerm()) {
            engineEntry.clear();
            engineEntry.appendMessage(buffer, offset, length);
            engineEntryNumber = entryNumber;
        }
    }

    /** A follower drops the command: the gateway resubmits it to the next candidate or leader. */
    void addGatewayCommand(DirectBuffer buffer, int offset, int length) {
        if (role == Role.LEADER || role == Role.CANDIDATE) {
            commands.appendMessage(buffer, offset, length);
        } else {
            onBytesReleased.accept(MessageQueue.PREFIX_LENGTH + length);
        }
    }

    /** Returns the count of entries proposed. */
    int proposeEntries(boolean isVersionServed, int activeVersion, long nowNs) {
        advanceFlowWindow(nowNs);
        removeAppliedEntries(nowNs);
        if (role == Role.LEADER) {
            throttle.updateQuorumIndex(log.getQuorumAppliedIndex(), nowNs);
        }
        int entryCount = 0;
        clockSteps.pollClocks(nowNs);
        // The step must precede every command whose timestamp includes it.
        if (clockSteps.hasPendingStep() && canLogClockStep(activeVersion)) {
            if (!proposeEntry(clockSteps.getEntry(), 0, clockSteps.getEntry().capacity(), nowNs)) {
                return 0;
            }
            clockSteps.clearPendingStep();
            entryCount++;
        }
        if (!engineEntry.isEmpty()
                && proposeEntry(
                        engineEntry.getBuffer(), engineEntry.getFirstOffset(), engineEntry.getFirstLength(), nowNs)) {
            engineEntry.clear();
            onEngineEntryProposed.accept(engineEntryNumber, log.getLastIndex());
            entryCount++;
        }
        if (!commands.isEmpty() && engineEntry.isEmpty() && isVersionServed && !isEngineBehind() && isEntryDue(nowNs)) {
            int length = measureEntry(throttle.limitEntryLength(maxEntryLength, nowNs));
            if (proposeEntry(commands.getBuffer(), commands.getHeadOffset(), length, nowNs)) {
                releaseCommands(length);
                pauseEndNs = nowNs + throttle.computePauseNs(length, nowNs);
                entryCount++;
            }
        }
        return entryCount;
    }

    /** Returns when commands that wait only for the end of the interval become due. */
    long getWakeUpNs(long nowNs) {
        long dueNs = nowNs < pauseEndNs ? pauseEndNs : nextEntryNs;
        return commands.isEmpty() || nowNs >= dueNs ? Long.MAX_VALUE : dueNs;
    }

    /** Extends {@code committedBacklogNs}, the apply backlog of the log, by the commands that wait here for it or for the quorum. */
    long extendBacklogNs(long committedBacklogNs, long nowNs) {
        long engineWaitNs = isEngineBehind() ? committedBacklogNs * commands.getByteCount() / unappliedBytes : 0;
        return committedBacklogNs + Math.max(engineWaitNs, throttle.computeDelayNs(commands.getByteCount(), nowNs));
    }

    private boolean canLogClockStep(int activeVersion) {
        return activeVersion >= ClusterVersion.V5 && (role == Role.LEADER || role == Role.CANDIDATE);
    }

    private boolean isEntryDue(long nowNs) {
        return nowNs >= pauseEndNs
                && (nowNs >= nextEntryNs
                        || commands.getByteCount() >= maxEntryLength / 2
                        || log.getCommitIndex() == log.getLastIndex());
    }

    private boolean isEngineBehind() {
        return unappliedBytes > (long) MAX_BACKLOG_ENTRY_COUNT * maxEntryLength
                && log.getCommitIndex() > log.getAppliedIndex();
    }

    /** Returns the length of the first commands that fit in {@code targetLength}, or of the first one if none does. */
    private int measureEntry(int targetLength) {
        int length = MessageQueue.PREFIX_LENGTH + commands.getLengthAt(commands.getHeadOffset());
        int maxLength = Math.max(length, targetLength);
        if (commands.getByteCount() <= maxLength) {
            return commands.getByteCount();
        }
        for (int nextLength = length; nextLength <= maxLength; ) {
            length = nextLength;
            nextLength += MessageQueue.PREFIX_LENGTH + commands.getLengthAt(commands.getHeadOffset() + length);
        }
        return length;
    }

    private boolean proposeEntry(DirectBuffer buffer, int offset, int length, long nowNs) {
        wasRefused = !appendToLog(buffer, offset, length);
        if (wasRefused) {
            return false;
        }
        unappliedIndexes.addLong(log.getLastIndex());
        unappliedLengths.addLong(length);
        proposalTimesNs.addLong(nowNs);
        nextEntryNs = nowNs + entryInterval.getIntervalNs();
        unappliedBytes += length;
        flowWindowBytes += length;
        return true;
    }

    /** A backlog drains at the bandwidth of one link to a follower. A retry is not compressed, because it may be in vain. */
    private boolean appendToLog(DirectBuffer buffer, int offset, int length) {
        if (!wasRefused && length >= MIN_COMPRESSED_LENGTH && isBandwidthBound()) {
            DirectBuffer entry = codec.compressEntry(buffer, offset, length);
            return log.propose(entry, 0, entry.capacity());
        }
        return log.propose(buffer, offset, length);
    }

    private boolean isBandwidthBound() {
        return unappliedBytes > (long) MIN_COMPRESSED_BACKLOG_ENTRY_COUNT * maxEntryLength
                || previousFlowWindowBytes > (long) MIN_COMPRESSED_FLOW_ENTRY_COUNT * maxEntryLength;
    }

    private void advanceFlowWindow(long nowNs) {
        long windowIndex = Math.floorDiv(nowNs, FLOW_WINDOW_NS);
        if (windowIndex != flowWindowIndex) {
            previousFlowWindowBytes = windowIndex == flowWindowIndex + 1 ? flowWindowBytes : 0;
            flowWindowBytes = 0;
            flowWindowIndex = windowIndex;
        }
    }

    private void removeAppliedEntries(long nowNs) {
        while (!unappliedIndexes.isEmpty() && unappliedIndexes.peekLong() <= log.getAppliedIndex()) {
            long length = unappliedLengths.pollLong();
            unappliedBytes -= length;
            long latencyNs = nowNs - proposalTimesNs.pollLong();
            throttle.onEntryApplied(unappliedIndexes.pollLong(), length, latencyNs, nowNs);
            commitLatency.recordDuration(latencyNs);
            entryInterval.onCommit(latencyNs);
        }
    }

    private void releaseCommands(int byteCount) {
        commands.removeBytes(byteCount);
        onBytesReleased.accept(byteCount);
    }
}
