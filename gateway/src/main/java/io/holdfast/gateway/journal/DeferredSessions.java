package io.holdfast.gateway.journal;

import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/**
 * The sessions whose entries the rest of the record stream may pass, and how far it has. A second cursor transmits the other
 * entries ahead. The first one then skips those, so each session's entries keep their order. See journal/decisions/outage-recovery.md.
 */
final class DeferredSessions {
    private static final long NOT_DEFERRED = Long.MAX_VALUE;

    private final RequestBarriers barriers;

    /** By session: the position from which its entries are deferred. */
    private final Long2LongHashMap startPositions = new Long2LongHashMap(NOT_DEFERRED);

    /** The second cursor has stopped for good, and the first has yet to reach it. */
    private boolean isEnding;

    private long aheadPosition;
    // The ends of the last entry that was transmitted before the deferral or ahead, and of the last such committed one.
    private long sentPosition;
    private long committedPosition;

    DeferredSessions(RequestBarriers barriers) {
        this.barriers = barriers;
    }

    /** Tells whether the second cursor is in use. */
    boolean isActive() {
        return !startPositions.isEmpty() && !isEnding;
    }

    boolean isDeferred(int sessionId) {
        return isActive() && startPositions.containsKey(sessionId);
    }

    long getAheadPosition() {
        return aheadPosition;
    }

    /** Returns the position through which all entries are committed, apart from the deferred ones. */
    long getCommittedPosition(long inOrderCommittedPosition) {
        long position = Math.max(committedPosition, inOrderCommittedPosition);
        return position >= sentPosition ? Math.max(position, aheadPosition) : position;
    }

    /** The other two positions are those of the first cursor, and of the end of the last entry that it has transmitted. */
    void addSession(int sessionId, long startPosition, long transmitPosition, long inOrderSentPosition) {
        if (startPositions.isEmpty()) {
            aheadPosition = transmitPosition;
            sentPosition = inOrderSentPosition;
        }
        if (!isEnding && !startPositions.containsKey(sessionId)) {
            startPositions.put(sessionId, Math.max(startPosition, aheadPosition));
        }
    }

    /** Only the first cursor can transmit entries that have been passed, so then every deferral ends. */
    void removeSession(int sessionId, long transmitPosition) {
        long startPosition = startPositions.get(sessionId);
        if (startPosition == NOT_DEFERRED) {
            return;
        }
        if (startPosition < aheadPosition || (startPositions.size() == 1 && transmitPosition < aheadPosition)) {
            isEnding = true;
        } else {
            startPositions.remove(sessionId);
        }
    }

    /** Tells whether the entry that starts at {@code position}, whose message is at {@code offset}, is left to the first cursor. */
    boolean isDeferredEntry(long position, DirectBuffer buffer, int offset) {
        return position >= startPositions.get(barriers.readSessionId(buffer, offset));
    }

    boolean wasSentAhead(long position, DirectBuffer buffer, int offset) {
        return position < aheadPosition && !isDeferredEntry(position, buffer, offset);
    }

    void onEntryPassed(long endPosition, boolean isSent) {
        aheadPosition = endPosition;
        sentPosition = isSent ? endPosition : sentPosition;
    }

    void onCommittedAhead(long endPosition) {
        committedPosition = endPosition;
    }

    /** Ends all deferrals if the first cursor has caught up, and tells whether it has just done so. */
    boolean tryEndDeferrals(long transmitPosition, long endPosition) {
        if (startPositions.isEmpty() || transmitPosition < (isEnding ? aheadPosition : endPosition)) {
            return false;
        }
        startPositions.clear();
        isEnding = false;
        return true;
    }
}
