package io.holdfast.consensus.raft;

import io.holdfast.consensus.storage.EntryRange;
import io.holdfast.consensus.storage.LogReader;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.platform.link.MalformedMessageException;

/**
 * The leader's stream of entries to one follower. It sends ahead of the acknowledgements for as long as the link
 * accepts data. After a rejection it probes with empty Appends until the logs match.
 */
final class ReplicationStream {
    /** Leaves room in the link's buffer for the other messages, and bounds their delay. */
    private static final int MAX_QUEUED_BYTES = 256 * 1024;

    final Peer peer;

    private final Replica replica;
    private final LogStore log;
    private final LogReader reader;
    private final int maxMessageBytes;
    private final EntryRange range = new EntryRange();
    final CatchUpWindow catchUpWindow = new CatchUpWindow();
    private long nextIndex;
    private long matchIndex;
    private int streamId;
    private int linkEpoch;
    private boolean isProbing;
    private long heartbeatDueNs;

    /** The last entry that was already committed when it was sent, until it is acknowledged. Otherwise 0. */
    private long catchUpIndex;

    ReplicationStream(Replica replica, Peer peer, int maxMessageBytes) {
        this.replica = replica;
        this.peer = peer;
        this.maxMessageBytes = maxMessageBytes;
        log = replica.log;
        reader = log.createReader(1);
        replica.diskMonitor.watchReader(reader);
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long getNextIndex() {
        return nextIndex;
    }

    long getHeartbeatDueNs() {
        return heartbeatDueNs;
    }

    /** Tells whether committed entries have yet to be sent, or are still on their way. */
    boolean isCatchingUp() {
        return nextIndex <= log.getCommitIndex() || catchUpIndex != 0;
    }

    boolean hasSentAll() {
        return !isProbing && nextIndex > log.getLastIndex();
    }

    /** Forgets what the follower has acknowledged, since on a new link it may hold less. */
    void restart(long previousIndex, long nowNs) {
        matchIndex = 0;
        linkEpoch = peer.linkEpoch;
        isProbing = false;
        moveCursor(previousIndex, nowNs);
    }

    /** Returns whether the follower has opened a link since its previous acknowledgement. */
    boolean updateLinkEpoch(int newLinkEpoch) {
        boolean hasChanged = newLinkEpoch != linkEpoch;
        linkEpoch = newLinkEpoch;
        return hasChanged;
    }

    /** Counts only the acknowledgements that the follower sends from now on. */
    void requestAcknowledgement(long nowNs) {
        matchIndex = 0;
        moveCursor(nextIndex - 1, nowNs);
    }

    void onAccepted(int acceptedStreamId, long durableIndex, long nowNs) {
        if (durableIndex > log.getLastIndex()) {
            throw new MalformedMessageException("AppendAccepted has durableIndex " + durableIndex + " past the log");
        }
        if (acceptedStreamId == streamId) {
            isProbing = false;
            matchIndex = Math.max(matchIndex, durableIndex);
            // The follower acknowledges an index only once, so resending up to it would close catchUpWindow for ever.
            nextIndex = Math.max(nextIndex, durableIndex + 1);
            catchUpIndex = durableIndex >= catchUpIndex ? 0 : catchUpIndex;
            catchUpWindow.onAcknowledged(durableIndex, nowNs);
        }
    }

    void onRejected(int rejectedStreamId, long hintIndex, long nowNs) {
        if (rejectedStreamId != streamId) {
            return;
        }
        long previousIndex = Math.clamp(hintIndex, log.getBaseIndex(), log.getLastIndex());
        matchIndex = 0;
        if (!isProbing || previousIndex != nextIndex - 1) {
            isProbing = true;
            moveCursor(previousIndex, nowNs);
        }
    }

    /** Sends at most one message, and returns 1 if it held entries. {@code isThrottled} applies the catch-up window, and the rate limit of a snapshot download. */
    int sendNext(boolean isThrottled, long nowNs) {
        if (nextIndex <= log.getBaseIndex()) {
            isProbing = true;
            moveCursor(log.getBaseIndex(), nowNs);
        }
        boolean isHeartbeatDue = nowNs - heartbeatDueNs >= 0;
        boolean hasCapacity = replica.outbox.getQueuedBytes(peer.index) < MAX_QUEUED_BYTES;
        boolean isCommitted = nextIndex <= log.getCommitIndex();
        int maxBytes = isThrottled && isCommitted ? catchUpWindow.limitLength(maxMessageBytes) : maxMessageBytes;
        boolean hasEntries = hasCapacity
                && !isProbing
                && nextIndex <= log.getLastIndex()
                && maxBytes > 0
                && reader.read(nextIndex, maxBytes, range);
        if (hasEntries || isHeartbeatDue) {
            heartbeatDueNs = nowNs + replica.detector.getHeartbeatIntervalNs();
            if (hasCapacity && sendAppend(hasEntries ? range.getLength() : 0, isThrottled) && hasEntries) {
                nextIndex = range.getLastIndex() + 1;
                catchUpIndex = isCommitted ? Math.min(range.getLastIndex(), log.getCommitIndex()) : catchUpIndex;
                catchUpWindow.onEntriesSent(range.getLastIndex(), range.getLength(), nowNs);
                return 1;
            }
        }
        return 0;
    }

    private boolean sendAppend(int entriesLength, boolean isThrottled) {
        replica.outbox
                .startAppend()
                .term(replica.getTerm())
                .previousIndex(nextIndex - 1)
                .previousTerm(log.getEntryTerm(nextIndex - 1))
                .commitIndex(log.getCommitIndex())
                .confirmableIndex(replica.confirmableIndex)
                .baseIndex(log.getBaseIndex())
                .lastIndex(log.getLastIndex())
                .streamId(streamId)
                .isCommitWaiting((short) (isThrottled ? 0 : 1))
                .load(replica.detector.getLeaderLoad().getCode());
        return replica.outbox.sendAppend(peer.index, range.getBuffer(), range.getOffset(), entriesLength);
    }

    private void moveCursor(long previousIndex, long nowNs) {
        nextIndex = previousIndex + 1;
        catchUpWindow.reset();
        streamId = (streamId + 1) & Integer.MAX_VALUE;
        heartbeatDueNs = nowNs;
    }
}
