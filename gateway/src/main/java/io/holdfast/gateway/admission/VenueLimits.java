package io.holdfast.gateway.admission;

import io.holdfast.protocol.sbe.BudgetStateDecoder;
import java.util.BitSet;

/** What the leader last announced about the matchers' capacity and storage. */
public final class VenueLimits {
    /** A leader repeats a restriction for as long as it holds. One of an earlier release sends nothing to end it. */
    private static final long VALIDITY_NS = 1_000_000_000L;

    /** The firms with a backlog share this part of its limit equally, on top of it. */
    private static final int MIN_BACKLOG_DIVISOR = 8;

    /** The reports per second that one firm may cause, or 0 for no limit. */
    int firmWorkRate;

    boolean isSheddingSupported;
    boolean hasHistoryOnDisk;

    /** The total time for which a leader has been committing. */
    long committingClockNs;

    /** Until then, a firm that the leader has not named as heavy is light. */
    long heavyFirmsEndNs = Long.MIN_VALUE;

    // Of the gateway's record stream.
    long committedPosition;
    long endPosition;

    /** Rises whenever the gateway has no backlog. */
    long backlogGeneration;

    /** The firms that have added to the backlog in this generation. */
    int backlogFirmCount;

    private long lastUpdateNs;

    private long backlogBytes;
    private long maxBacklogBytes = Long.MAX_VALUE;
    private BitSet restrictedSessions = new BitSet();
    private BitSet suspendedSessions = new BitSet();
    private long expiryNs = Long.MIN_VALUE;

    /** The last rate outlasts an election, so that a flood adds nothing to its backlog. In an outage there is no limit. */
    public void setFirmWorkRate(int rate, long leaderlessNs) {
        firmWorkRate = rate == 0 && leaderlessNs < VALIDITY_NS ? firmWorkRate : rate;
    }

    /** Load shedding needs a cluster version in which a run of rejects is one record. */
    public void updateShedding(boolean isSupported, long committingNs, long nowNs) {
        isSheddingSupported = isSupported;
        committingClockNs += Math.clamp(nowNs - lastUpdateNs, 0, committingNs);
        lastUpdateNs = nowNs;
    }

    /** See {@link FirmWindow}. */
    public void setHistoryOnDisk(boolean hasHistoryOnDisk) {
        this.hasHistoryOnDisk = hasHistoryOnDisk;
    }

    public void setHeavyFirmsEndNs(long endNs) {
        heavyFirmsEndNs = endNs;
    }

    /** Only a leader ends a restriction. {@code backlogBytes} of uncommitted records will take storage once they commit. */
    public void updateRestrictions(long backlogBytes, long leaderlessNs, long nowNs) {
        this.backlogBytes = backlogBytes;
        if (backlogBytes == 0) {
            backlogGeneration++;
            backlogFirmCount = 0;
        }
        if (leaderlessNs > 0 && nowNs - leaderlessNs < expiryNs) {
            expiryNs = nowNs + VALIDITY_NS;
        }
    }

    public void setRecordPositions(long committedPosition, long endPosition) {
        this.committedPosition = committedPosition;
        this.endPosition = endPosition;
    }

    public void onBudgetState(BudgetStateDecoder state, long nowNs) {
        expiryNs = nowNs + VALIDITY_NS;
        maxBacklogBytes = state.maxBacklogBytes() > 0 ? state.maxBacklogBytes() : Long.MAX_VALUE;
        byte[] restrictedBitmap = new byte[state.restrictedSessionsLength()];
        state.getRestrictedSessions(restrictedBitmap, 0, restrictedBitmap.length);
        restrictedSessions = BitSet.valueOf(restrictedBitmap);
        byte[] suspendedBitmap = new byte[state.suspendedSessionsLength()];
        state.getSuspendedSessions(suspendedBitmap, 0, suspendedBitmap.length);
        suspendedSessions = BitSet.valueOf(suspendedBitmap);
    }

    public boolean isRestricted(int sessionId, long nowNs) {
        return nowNs < expiryNs && restrictedSessions.get(sessionId);
    }

    boolean isSuspended(int sessionId, long nowNs) {
        return nowNs < expiryNs && suspendedSessions.get(sessionId);
    }

    long getBacklogBytes() {
        return backlogBytes;
    }

    /** Returns the bytes that a firm may always have, because other firms' queued requests can take all of the room. */
    long getMinFirmBacklogBytes() {
        return maxBacklogBytes / MIN_BACKLOG_DIVISOR / Math.max(1, backlogFirmCount);
    }

    /** Returns how many more bytes of uncommitted records the budgets have room for. The result may be negative. */
    long getFreeBacklogBytes() {
        return maxBacklogBytes - backlogBytes;
    }
}
