package io.holdfast.matcher.replica;

import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionDecoder;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Gathers the commands of operators and of the leader into log entries, which are numbered from 1. The next entry goes to
 * the consensus loop once the log has taken the last.
 */
public final class Proposer {
    private final LogProxy log;
    private final BooleanSupplier isVersionServed;
    private final UnsafeBuffer entry;

    /** The log index of each entry that is in the log and not yet applied. */
    private final LongArrayQueue unappliedIndexes = new LongArrayQueue();

    private int entryLength;
    private long proposedCount;
    private long appliedCount;

    public Proposer(LogProxy log, int maxEntryLength, BooleanSupplier isVersionServed) {
        this.isVersionServed = isVersionServed;
        this.log = log;
        entry = new UnsafeBuffer(new byte[maxEntryLength]);
        log.setProposalListener(this::onEntryProposed);
    }

    public int getMaxCommandLength() {
        return entry.capacity() - Messages.LENGTH_PREFIX_SIZE;
    }

    /**
     * Adds a command to the entry being gathered. Returns false if it does not fit, or would run under the rules of a
     * cluster version that is no longer served. Only a leader may call it.
     */
    public boolean appendCommand(DirectBuffer buffer, int offset, int length) {
        if (length > getMaxCommandLength() - entryLength
                || !(isVersionServed.getAsBoolean()
                        || Messages.getTemplateId(buffer, offset) == ActivateVersionDecoder.TEMPLATE_ID)) {
            return false;
        }
        MessageChecker.checkCommand(buffer, offset, length);
        entryLength = Messages.putItem(entry, entryLength, buffer, offset, length);
        return true;
    }

    public boolean isEmpty() {
        return entryLength == 0;
    }

    /** Returns whether commands wait only for the next {@link #proposeEntry}, and not for the log. */
    public boolean isReadyToPropose() {
        return !isEmpty() && proposedCount == appliedCount + unappliedIndexes.size();
    }

    public long getGatheredEntryNumber() {
        return proposedCount + 1;
    }

    /** Returns whether the entry was applied, or belongs to an earlier leadership. */
    public boolean isSettled(long entryNumber) {
        return entryNumber <= appliedCount;
    }

    /** Returns the count of entries proposed. */
    public int proposeEntry(long term) {
        if (!isReadyToPropose()) {
            return 0;
        }
        log.proposeEntry(term, ++proposedCount, entry, entryLength);
        entryLength = 0;
        return 1;
    }

    public void onEntryApplied(long index) {
        if (!unappliedIndexes.isEmpty() && unappliedIndexes.peekLong() == index) {
            unappliedIndexes.pollLong();
            appliedCount++;
        }
    }

    /** Drops the gathered commands and stops tracking the proposed entries. */
    public void onLeadershipLost() {
        entryLength = 0;
        unappliedIndexes.clear();
        appliedCount = ++proposedCount;
    }

    private void onEntryProposed(long entryNumber, long index) {
        if (!isSettled(entryNumber)) {
            unappliedIndexes.addLong(index);
        }
    }
}
