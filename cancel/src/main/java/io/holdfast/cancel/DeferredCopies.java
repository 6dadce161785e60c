package io.holdfast.cancel;

import java.util.BitSet;

/**
 * Repeats the pass over a spool while the leader defers some of its copies. A copy is deferred while an earlier held request of
 * its session is missing, so that it neither overtakes that request nor blocks the other sessions.
 */
final class DeferredCopies {
    private static final long MIN_RETRY_DELAY_NS = 250_000_000L;

    /** The delay after a long pass, as a multiple of its duration. */
    private static final int RETRY_DELAY_FACTOR = 4;

    /** A Logon does not wait for a pass that stands still for this long. */
    private static final long PROGRESS_TIMEOUT_NS = 1_000_000_000L;

    private final CopySpool spool;
    private BitSet sessionIds = new BitSet();

    /** Those of the previous pass, until the current one has ended. */
    private BitSet previousSessionIds = new BitSet();

    private long passStartNs;
    private long previousPassStartNs;
    private long progressNs;

    DeferredCopies(CopySpool spool) {
        this.spool = spool;
    }

    /** Takes note that a part of the spool's head was consumed, except for the copies of {@code deferredSessionIds}. */
    void onHeadConsumed(BitSet deferredSessionIds, long nowNs) {
        progressNs = nowNs;
        if (sessionIds.isEmpty()) {
            passStartNs = nowNs;
        }
        if (!deferredSessionIds.isEmpty()) {
            sessionIds.or(deferredSessionIds);
            spool.deferHead();
        }
    }

    void rewindIfDue(boolean isLogonWaiting, long nowNs) {
        if (!spool.isAtEnd()) {
            return;
        }
        previousSessionIds.clear();
        long delayNs = Math.max(MIN_RETRY_DELAY_NS, RETRY_DELAY_FACTOR * (progressNs - passStartNs));
        if (!sessionIds.isEmpty() && (isLogonWaiting || nowNs - progressNs >= delayNs)) {
            if (spool.tryRewind()) {
                previousSessionIds = sessionIds;
                previousPassStartNs = passStartNs;
            }
            sessionIds = new BitSet();
            progressNs = nowNs;
        }
    }

    /** Returns -1 during the first pass over the head, whose predecessors may still follow in the spool. */
    long getPreviousPassAgeNs(long nowNs) {
        return spool.isHeadRepeated() ? nowNs - previousPassStartNs : -1;
    }

    /** Returns the sessions whose Logon must wait for a pass. */
    BitSet getAwaitedSessionIds(long nowNs) {
        BitSet awaitedIds = new BitSet();
        if (nowNs - progressNs < PROGRESS_TIMEOUT_NS) {
            awaitedIds.or(sessionIds);
            awaitedIds.or(previousSessionIds);
        }
        return awaitedIds;
    }
}
