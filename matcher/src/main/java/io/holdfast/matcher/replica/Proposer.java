package io.holdfast.matcher.replica;

import io.holdfast.config.Metrics;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.MessageValidator;
import io.holdfast.platform.Clock;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.Messages;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Gathers the commands of one loop iteration into one log entry. Entries are numbered from 1 as they are proposed. */
public final class Proposer {
    /** A power of two. An entry with more successors in flight is left out of the latency histogram. */
    private static final int TIMED_ENTRY_COUNT = 256;

    /** In full entries. Matching them takes far longer than a commit, so the engine never waits for the log. */
    private static final int MAX_BACKLOG_ENTRY_COUNT = 8;

    private static final int RESERVE_DIVISOR = 16;

    private final long[] proposalTimesNs = new long[TIMED_ENTRY_COUNT];
    private final ReplicatedLog log;
    private final BooleanSupplier isVersionServed;
    private final Clock clock;
    private final Metrics.Histogram commitLatency;
    private final UnsafeBuffer entry;
    private int entryLength;
    private boolean wasRefused;
    private long proposedCount;
    private long appliedCount;
    private long unappliedBytes;

    public Proposer(
            ReplicatedLog log, int maxEntryLength, BooleanSupplier isVersionServed, Clock clock, Metrics metrics) {
        this.isVersionServed = isVersionServed;
        this.log = log;
        this.clock = clock;
        entry = new UnsafeBuffer(new byte[maxEntryLength]);
        commitLatency = metrics.addHistogram("commit_latency_seconds", "From the proposal of an entry to its apply.");
    }

    public int getMaxCommandLength() {
        return entry.capacity() - Messages.LENGTH_PREFIX_SIZE;
    }

    /** Adds a command to the entry being gathered, or returns false if it does not fit. A follower must not call it. */
    public boolean appendCommand(DirectBuffer buffer, int offset, int length) {
        if (length > getMaxCommandLength() - entryLength) {
            return false;
        }
        if (!MessageValidator.isValidCommand(buffer, offset, length)) {
            throw new MalformedMessageException(
                    "the engine cannot apply the command with templateId " + Messages.getTemplateId(buffer, offset));
        }
        entryLength = Messages.putItem(entry, entryLength, buffer, offset, length);
        return true;
    }

    /**
     * Like {@link #appendCommand} for a gateway's command. A backlog of these waits in the links instead of the log, and
     * leaves part of each entry free, so that the commands of operators and of the leader overtake it.
     */
    public boolean appendGatewayCommand(DirectBuffer buffer, int offset, int length) {
        boolean isEngineBehind = unappliedBytes > (long) MAX_BACKLOG_ENTRY_COUNT * entry.capacity()
                && log.getCommitIndex() > log.getAppliedIndex();
        boolean hasSpace =
                isEmpty() || length <= getMaxCommandLength() - entryLength - entry.capacity() / RESERVE_DIVISOR;
        return !isEngineBehind && hasSpace && isVersionServed.getAsBoolean() && appendCommand(buffer, offset, length);
    }

    public boolean isEmpty() {
        return entryLength == 0;
    }

    /** Returns whether commands wait only for the next {@link #proposeEntry}, and not for the log. */
    public boolean isReadyToPropose() {
        return !isEmpty() && !wasRefused;
    }

    public long getGatheredEntryNumber() {
        return proposedCount + 1;
    }

    /** Returns whether the entry was applied, or belongs to an earlier leadership. */
    public boolean isSettled(long entryNumber) {
        return entryNumber <= appliedCount;
    }

    /** Returns the count of entries proposed. A refused entry stays, so an aborted handover loses nothing. */
    public int proposeEntry(long nowNs) {
        if (isEmpty()) {
            return 0;
        }
        wasRefused = !log.propose(entry, 0, entryLength);
        if (wasRefused) {
            return 0;
        }
        unappliedBytes += entryLength;
        entryLength = 0;
        proposalTimesNs[toTimeIndex(++proposedCount)] = nowNs;
        return 1;
    }

    /** Counts an applied entry of the current term. On a leader, those that are not empty are its proposals, in order. */
    public void onEntryApplied(int length) {
        if (length > 0 && appliedCount < proposedCount) {
            appliedCount++;
            unappliedBytes -= length;
            if (proposedCount - appliedCount < TIMED_ENTRY_COUNT) {
                commitLatency.recordDuration(clock.getNanoTime() - proposalTimesNs[toTimeIndex(appliedCount)]);
            }
        }
    }

    /** Drops the gathered commands and stops tracking the proposed entries. */
    public void onLeadershipLost() {
        entryLength = 0;
        wasRefused = false;
        unappliedBytes = 0;
        appliedCount = ++proposedCount;
    }

    private static int toTimeIndex(long entryNumber) {
        return (int) entryNumber & (TIMED_ENTRY_COUNT - 1);
    }
}
