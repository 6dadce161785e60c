package io.holdfast.gateway.journal;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.JournalMarkEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The gateway's ordered stream of sequence records and held requests. An entry is <em>released</em> once it is
 * committed or, if the commit is late, journaled. Memory holds only entries that are neither, so an outage of any
 * length costs disk alone. A journal that cannot be written is <em>bypassed</em>: it is made to look lost to the next
 * process, which then skips every lease, and so late entries can be released from memory. See docs/sequence-numbers.md.
 */
public final class RecordStream {
    private static final Logger LOG = LoggerFactory.getLogger(RecordStream.class);
    private static final long COMMIT_TIMEOUT_NS = 200_000_000L;

    /** Commits may be late because a disk shared with a matcher is busy, and unpaced fsyncs would keep it so. */
    private static final long GROUP_COMMIT_INTERVAL_NS = 40_000_000L;

    private static final long MARK_REPEAT_DELAY_NS = 2 * Deadlines.JOURNAL_MARK_INTERVAL_NS;
    private static final int MAX_UNRELEASED_BYTES = 4 * 1024 * 1024;
    private static final int MAX_BYPASSED_BYTES = 16 * 1024 * 1024;
    private static final long NEVER = Long.MAX_VALUE;

    private final Journal journal;
    private final ByteQueue unreleased;
    private final UnsafeBuffer markBuffer = new UnsafeBuffer(new byte[HEADER_LENGTH + JournalMarkEncoder.BLOCK_LENGTH]);
    private final JournalMarkEncoder markEncoder = new JournalMarkEncoder();
    private final RequestBarriers barriers = new RequestBarriers();
    private final DeferredSessions deferred = new DeferredSessions(barriers);
    private long recoveredEndPosition;
    private long transmitPosition;
    /** The end of the last entry that was transmitted in its turn. */
    private long sentPosition;

    private long committedPosition;
    private long releaseLimit = NEVER;
    private long timedPosition;
    private long timedSinceNs;
    private long urgentPosition;
    private long reservedBytes;
    private long reservedEndPosition;
    private long lastJournalWriteNs;
    private long nextMark;
    private long nextMarkNs;
    private long markRepeatNs;
    private long markPosition;
    private long committedPositionAtMark;

    /** The last mark waits behind a backlog, so it is also transmitted ahead. Until then an image from the outage looks current. */
    private boolean isMarkUrgent;

    private long firstMarkPosition = NEVER;

    /** Where entries of the previous process may be missing. A journal without a mark may have lost those at its end. */
    private final long damagePosition;

    private boolean isBacklogStanding;
    private boolean mayPassDamage;
    private boolean isBypassed;
    private long bypassedPosition;

    /** The end of a mark above any on the disk. Once it is committed, the disk counts as old. */
    private long unwrittenMarkPosition = NEVER;

    /** Takes the entries of a {@link RecordStream} in order. */
    public interface EntryConsumer {
        /** Returns false to refuse the entry that ends at {@code endPosition}; it is then offered again later. A mark ahead of its turn has position 0, and any other such entry its negated position. */
        boolean offerRecord(DirectBuffer buffer, int offset, int length, long endPosition);
    }

    /** Opens the journal. The entries that it holds become the start of the stream. */
    public RecordStream(Environment environment) {
        journal = new Journal(environment);
        unreleased = new ByteQueue(4096, journal.getRecovered().endPosition());
        transmitPosition = journal.getRecovered().startPosition();
        committedPosition = transmitPosition;
        recoveredEndPosition = unreleased.getTail();
        damagePosition = Math.min(
                journal.getRecovered().damagePosition(), getRecoveredMark() == 0 ? recoveredEndPosition : NEVER);
        lastJournalWriteNs = environment.getClock().getNanoTime();
        markEncoder.wrapAndApplyHeader(markBuffer, 0, new MessageHeaderEncoder());
    }

    /** Returns the journal mark found at start-up, or 0 if the journal was missing or corrupt. */
    public long getRecoveredMark() {
        return journal.getRecovered().mark();
    }

    /** Starts the marks of a client epoch. They exceed those of every earlier epoch, whatever disk wrote them. */
    public void startMarks(int clientEpoch) {
        if (clientEpoch > 1 && getRecoveredMark() == 0) {
            LOG.warn("The journal of the previous process is missing or incomplete, so its sessions skip a lease");
        }
        nextMark = ((long) clientEpoch << Integer.SIZE) + 1;
    }

    /** Tells whether all that the journal held at start-up, and a mark of this epoch, is committed. */
    public boolean isRecovered() {
        return committedPosition >= firstMarkPosition;
    }

    /** Tells whether producers must wait because neither the cluster nor the disk keeps up. */
    public boolean isFull() {
        return unreleased.getSize() >= (isBypassed ? MAX_BYPASSED_BYTES : MAX_UNRELEASED_BYTES);
    }

    public boolean isJournalBypassed() {
        return isBypassed;
    }

    /** Tells whether a read of the journal hangs. No later entry can be transmitted until it returns. */
    public boolean isReadStalled(long nowNs) {
        return journal.isReadStalled(nowNs);
    }

    public boolean isReleased() {
        return unreleased.isEmpty();
    }

    public long getReleasedPosition() {
        return Math.max(committedPosition, Math.min(Math.max(unreleased.getHead(), bypassedPosition), releaseLimit));
    }

    /** Returns the position through which the entries are committed or journaled. */
    public long getDurablePosition() {
        return unreleased.getHead();
    }

    public long getCommittedPosition() {
        return committedPosition;
    }

    /** Lets only a commit release the entries after {@code position}. */
    public void setReleaseLimit(long position) {
        releaseLimit = position;
    }

    public long getUncommittedBytes() {
        return unreleased.getTail() - committedPosition;
    }

    public long getEndPosition() {
        return unreleased.getTail();
    }

    /** Like {@link #getCommittedPosition}, but the entries of deferred sessions count as committed. */
    public long getUrgentCommittedPosition() {
        return deferred.isActive() ? deferred.getCommittedPosition(committedPosition) : committedPosition;
    }

    public long getUrgentUncommittedBytes() {
        return unreleased.getTail() - getUrgentCommittedPosition();
    }

    public long getTransmitPosition() {
        return transmitPosition;
    }

    public boolean isTransmitted(long position) {
        return position <= transmitPosition;
    }

    public RequestBarriers getBarriers() {
        return barriers;
    }

    /** Makes the entries so far precede the requests of all sessions. */
    public void blockAllRequests() {
        barriers.setSharedPosition(unreleased.getTail());
    }

    /** Tells whether the entries through {@code position} are transmitted, apart from those of deferred sessions. */
    public boolean isBarrierPassed(long position) {
        return position <= transmitPosition || (deferred.isActive() && position <= deferred.getAheadPosition());
    }

    /** Tells whether an untransmitted entry of the session must precede its requests and Logons. */
    public boolean isSessionBlocked(int sessionId) {
        if (transmitPosition >= unreleased.getTail()) {
            return false;
        }
        long position = barriers.getSessionPosition(sessionId);
        return isDeferred(sessionId) ? !isTransmitted(position) : !isBarrierPassed(position);
    }

    /** A <em>standing</em> backlog is a long one for which no leader holds back the other gateways' orders. */
    public void setBacklogStanding(boolean isStanding) {
        isBacklogStanding = isStanding;
    }

    public boolean isBacklogStanding() {
        return isBacklogStanding;
    }

    /** Lets the other sessions pass the entries of {@code sessionId} from {@code startPosition} on, while they wait for an outage's or a standing backlog. */
    public boolean tryDeferSession(int sessionId, long startPosition) {
        if (isRecovered() && (isBacklogStanding || !isTransmitted(barriers.getSharedPosition()))) {
            deferred.addSession(sessionId, startPosition, transmitPosition, sentPosition);
        }
        return isDeferred(sessionId);
    }

    /** From now on, no request is transmitted before the session's entries, unless the backlog is standing. */
    public void endDeferral(int sessionId) {
        if (isBacklogStanding) {
            // The other sessions' cancels and disconnects would wait for all of it, while their orders trade.
            return;
        }
        if (isDeferred(sessionId)) {
            blockAllRequests();
        }
        deferred.removeSession(sessionId, transmitPosition);
    }

    /** Such a session must transmit no request. */
    public boolean isDeferred(int sessionId) {
        return deferred.isDeferred(sessionId);
    }

    /** Leaves out the entries of {@link #markReserved} until the last of them is committed. */
    public long getUnreservedBytes() {
        return committedPosition >= reservedEndPosition
                ? getUncommittedBytes()
                : Math.max(0, getUncommittedBytes() - reservedBytes);
    }

    /** The matchers have reserved storage for the results of the last {@code byteCount} bytes. */
    public void markReserved(long byteCount) {
        reservedBytes = (committedPosition >= reservedEndPosition ? 0 : reservedBytes) + byteCount;
        reservedEndPosition = unreleased.getTail();
    }

    /** Appends one request and returns the position at which it ends. */
    public long append(DirectBuffer buffer, int offset, int length) {
        unreleased.appendFrame(buffer, offset, length);
        barriers.onEntryAppended(buffer, offset, unreleased.getTail());
        return unreleased.getTail();
    }

    /** Like {@link #append}, for a request that the previous process stored outside the journal. It must precede any other. */
    public long appendRecovered(DirectBuffer request) {
        recoveredEndPosition = append(request, 0, request.capacity());
        return recoveredEndPosition;
    }

    /** Journals the entries so far without first waiting for their commit, which the caller knows to be late. */
    public void skipCommitWait() {
        urgentPosition = unreleased.getTail();
    }

    /** Offers the entries not yet transmitted to {@code consumer}, except for deferred ones. Returns true if none is left. */
    public boolean transmitEntries(EntryConsumer consumer) {
        isMarkUrgent =
                isMarkUrgent && !consumer.offerRecord(markBuffer, 0, markBuffer.capacity(), /* endPosition= */ 0);
        return deferred.isActive() ? transmitAhead(consumer) : transmitInOrder(consumer);
    }

    /** Offers the deferred entries, if there are any. Requires that {@link #transmitEntries} has just returned true. */
    public void transmitDeferredEntries(EntryConsumer consumer) {
        if (deferred.isActive()) {
            transmitInOrder(consumer);
        }
    }

    private boolean transmitAhead(EntryConsumer consumer) {
        // Only the journal releases an entry that is committed ahead.
        skipCommitWait();
        for (long position; (position = deferred.getAheadPosition()) < unreleased.getTail(); ) {
            ByteQueue source = position >= unreleased.getHead() ? unreleased : journal.readEntriesAhead(position);
            if (source.isEmpty()) {
                return false;
            }
            DirectBuffer buffer = source.getBuffer();
            int offset = source.getOffset(position) + LENGTH_PREFIX_SIZE;
            int length = buffer.getInt(offset - LENGTH_PREFIX_SIZE);
            long endPosition = position + LENGTH_PREFIX_SIZE + length;
            boolean isDue = !deferred.isDeferredEntry(position, buffer, offset);
            if (isDue && !consumer.offerRecord(buffer, offset, length, -endPosition)) {
                return false;
            }
            deferred.onEntryPassed(endPosition, isDue);
        }
        return true;
    }

    private boolean transmitInOrder(EntryConsumer consumer) {
        while (transmitPosition < unreleased.getTail()) {
            if (isAtDamage()) {
                return false;
            }
            ByteQueue source = readEntriesToTransmit();
            if (source.isEmpty()) {
                return false;
            }
            DirectBuffer buffer = source.getBuffer();
            int offset = source.getOffset(transmitPosition);
            int length = buffer.getInt(offset);
            long endPosition = transmitPosition + LENGTH_PREFIX_SIZE + length;
            if (canReplay(buffer, offset + LENGTH_PREFIX_SIZE)
                    && !deferred.wasSentAhead(transmitPosition, buffer, offset + LENGTH_PREFIX_SIZE)) {
                if (!consumer.offerRecord(buffer, offset + LENGTH_PREFIX_SIZE, length, endPosition)) {
                    return false;
                }
                sentPosition = endPosition;
            }
            transmitPosition = endPosition;
            if (deferred.tryEndDeferrals(transmitPosition, unreleased.getTail())) {
                // The commit of a later entry stands for those that were skipped.
                markPosition = append(markBuffer, 0, markBuffer.capacity());
            }
        }
        return true;
    }

    /** Returns the uncommitted entry that starts at {@code position}, or null until it is read. Positions must not fall. */
    public @Nullable DirectBuffer readEntry(long position) {
        ByteQueue source = position >= unreleased.getHead() ? unreleased : journal.readEntriesToCopy(position);
        if (source.isEmpty()) {
            return null;
        }
        int offset = source.getOffset(position);
        return new UnsafeBuffer(
                source.getBuffer(),
                offset + LENGTH_PREFIX_SIZE,
                source.getBuffer().getInt(offset));
    }

    /** Tells whether all entries before the journal's damage are committed, and those after it await {@link #passDamage}. */
    public boolean isWaitingAtDamage() {
        return isAtDamage() && committedPosition >= damagePosition;
    }

    /** Returns the next entries of the previous process, or none until they are read. Requires {@link #isWaitingAtDamage}. */
    public DirectBuffer readUntransmittedEntries() {
        ByteQueue source = readEntriesToTransmit();
        return source.isEmpty()
                ? new UnsafeBuffer()
                : new UnsafeBuffer(source.getBuffer(), source.getOffset(transmitPosition), (int)
                        (Math.min(source.getTail(), recoveredEndPosition) - transmitPosition));
    }

    /** Leaves the first {@code byteCount} bytes of {@link #readUntransmittedEntries} out of the transmission. */
    public void skipEntries(int byteCount) {
        transmitPosition += byteCount;
    }

    public void passDamage() {
        mayPassDamage = true;
    }

    /** Takes the position with which an entry was offered, unless that was 0. */
    public void onCommitted(long position) {
        if (position < 0) {
            deferred.onCommittedAhead(-position);
            return;
        }
        if (position <= committedPosition || position > unreleased.getTail()) {
            throw new IllegalStateException("the committed position is " + position + ", expected above "
                    + committedPosition + " and at most " + unreleased.getTail());
        }
        committedPosition = position;
        releaseEntries();
    }

    /** Releases what the journal has made durable, and starts its next write. */
    public void doWork(long nowNs) {
        releaseEntries();
        if (committedPosition >= timedPosition) {
            timedPosition = unreleased.getTail();
            timedSinceNs = nowNs;
        }
        if (isBypassed || journal.isFailing(nowNs)) {
            bypassJournal(nowNs);
        } else if (nextMark != 0 && journal.getDurableMark() == nextMark) {
            appendMark();
        }
        repeatMarkIfDue(nowNs);
        if (!journal.canWrite(nowNs)) {
            return;
        }
        if (isBypassed && journal.mayHaveMark()) {
            journal.writeMark(0);
        } else if (journal.hasChunks() && committedPosition >= journal.getDurablePosition()) {
            // Clearing precedes appending, so that the chunks on disk always form one contiguous range of the stream.
            journal.clear();
        } else if (!isBypassed && journal.tryCompact(committedPosition)) {
            LOG.debug("Compacting the journal up to position {}", committedPosition);
        } else if (isJournalWriteDue(nowNs)) {
            lastJournalWriteNs = nowNs;
            journal.append(
                    unreleased.getHead(), unreleased.getBuffer(), unreleased.getHeadOffset(), unreleased.getSize());
        } else if (isBypassed && journal.isFailing(nowNs) && !isCommitLate(nowNs)) {
            journal.writeMark(0);
        } else if (isMarkDue(nowNs)) {
            nextMarkNs = nowNs + Deadlines.JOURNAL_MARK_INTERVAL_NS;
            journal.writeMark(nextMark);
        }
    }

    private boolean isAtDamage() {
        return !mayPassDamage && transmitPosition >= damagePosition && transmitPosition < recoveredEndPosition;
    }

    private ByteQueue readEntriesToTransmit() {
        return transmitPosition >= unreleased.getHead() ? unreleased : journal.readEntries(transmitPosition);
    }

    /** After lost entries, a sequence record or a request would contradict the numbering or skip their inbound numbers. */
    private boolean canReplay(DirectBuffer buffer, int offset) {

        return !journal.getRecovered().isAfterDamage(transmitPosition)
                || Messages.getTemplateId(buffer, offset) == HeldRequestDecoder.TEMPLATE_ID;
    }

    private void bypassJournal(long nowNs) {
        if (nextMark != 0 && unwrittenMarkPosition == NEVER) {
            nextMark++;
            appendMark();
            unwrittenMarkPosition = markPosition;
        }
        if ((!journal.mayHaveMark() || committedPosition >= unwrittenMarkPosition) && isCommitLate(nowNs)) {
            bypassedPosition = unreleased.getTail();
        }
        isBypassed = journal.isFailing(nowNs)
                || journal.mayHaveMark()
                || committedPosition < Math.max(bypassedPosition, unwrittenMarkPosition);
        if (!isBypassed) {
            unwrittenMarkPosition = NEVER;
        }
    }

    private boolean isCommitLate(long nowNs) {
        return !unreleased.isEmpty()
                && (urgentPosition > unreleased.getHead() || nowNs - timedSinceNs >= COMMIT_TIMEOUT_NS);
    }

    private boolean isJournalWriteDue(long nowNs) {
        return isCommitLate(nowNs)
                && (nowNs - lastJournalWriteNs >= GROUP_COMMIT_INTERVAL_NS
                        || unreleased.getSize() >= JournalFile.MAX_CHUNK_LENGTH);
    }

    private boolean isMarkDue(long nowNs) {
        return nextMark != 0
                && !isBypassed
                && (markPosition == 0
                        || (isRecovered() && committedPosition > committedPositionAtMark && nowNs - nextMarkNs >= 0));
    }

    /** The matchers take a second without entries for an outage, so the last mark repeats while the disk delays the next. */
    private void repeatMarkIfDue(long nowNs) {
        if (!isRecovered() || committedPosition < markPosition) {
            markRepeatNs = nowNs + MARK_REPEAT_DELAY_NS;
        } else if (nowNs - markRepeatNs >= 0) {
            markRepeatNs = nowNs + MARK_REPEAT_DELAY_NS;
            markPosition = append(markBuffer, 0, markBuffer.capacity());
        }
    }

    private void releaseEntries() {
        unreleased.consumeTo(Math.max(committedPosition, journal.getDurablePosition()));
    }

    private void appendMark() {
        markEncoder.mark(nextMark++);
        committedPositionAtMark = committedPosition;
        isMarkUrgent = isRecovered() && transmitPosition < unreleased.getHead();
        markPosition = append(markBuffer, 0, markBuffer.capacity());
        firstMarkPosition = Math.min(firstMarkPosition, markPosition);
    }
}
