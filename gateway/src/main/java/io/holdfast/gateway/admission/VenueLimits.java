package io.holdfast.gateway.admission;

import io.holdfast.protocol.sbe.BudgetStateDecoder;
import io.holdfast.protocol.sbe.Flag;
import java.util.BitSet;

/** What the leader last announced about the matchers' capacity and storage. */
public final class VenueLimits {
    /** How many answers that change no order all firms together may have stored once the budget is exhausted. */
    private static final int RESERVED_ANSWER_COUNT = 100_000;

    /** A leader repeats a restriction for as long as it holds. One of an earlier release sends nothing to end it. */
    private static final long VALIDITY_NS = 1_000_000_000L;

    /** The reports per second that one firm may cause, or 0 for no limit. */
    int firmWorkRate;

    private boolean isExhausted;
    private boolean isCritical;
    private long maxBacklogBytes = Long.MAX_VALUE;
    private boolean isBacklogExceeded;
    private boolean hasBacklogRoomForReserve = true;
    private int reserveUseCount;
    private BitSet restrictedSessions = new BitSet();
    private long expiryNs = Long.MIN_VALUE;

    /** The last rate outlasts an election, so that a flood adds nothing to its backlog. In an outage there is no limit. */
    public void setFirmWorkRate(int rate, long leaderlessNs) {
        firmWorkRate = rate == 0 && leaderlessNs < VALIDITY_NS ? firmWorkRate : rate;
    }

    /** Only a leader ends a restriction. {@code backlogBytes} of uncommitted records will take storage once they commit. */
    public void updateRestrictions(long backlogBytes, long leaderlessNs, long nowNs) {
        isBacklogExceeded = backlogBytes > maxBacklogBytes;
        // The reserves are fixed counts, which a small budget cannot hold on top of the backlog.
        hasBacklogRoomForReserve = backlogBytes - maxBacklogBytes <= maxBacklogBytes / 4;
        if (leaderlessNs > 0 && nowNs - leaderlessNs < expiryNs) {
            expiryNs = nowNs + VALIDITY_NS;
        }
    }

    public void onBudgetState(BudgetStateDecoder state, long nowNs) {
        reserveUseCount = isExhausted && nowNs < expiryNs ? reserveUseCount : 0;
        expiryNs = nowNs + VALIDITY_NS;
        isExhausted = state.exhausted() == Flag.TRUE;
        isCritical = state.critical() == Flag.TRUE;
        maxBacklogBytes = state.maxBacklogBytes() > 0 ? state.maxBacklogBytes() : Long.MAX_VALUE;
        byte[] bitmap = new byte[state.restrictedSessionsLength()];
        state.getRestrictedSessions(bitmap, 0, bitmap.length);
        restrictedSessions = BitSet.valueOf(bitmap);
    }

    boolean hasReserve() {
        return hasBacklogRoomForReserve && reserveUseCount < RESERVED_ANSWER_COUNT;
    }

    boolean tryReserveAnswer() {
        reserveUseCount = Math.min(reserveUseCount + 1, RESERVED_ANSWER_COUNT + 1);
        return hasBacklogRoomForReserve && reserveUseCount <= RESERVED_ANSWER_COUNT;
    }

    public boolean isRestricted(int sessionId, long nowNs) {
        return isBacklogExceeded || (nowNs < expiryNs && restrictedSessions.get(sessionId));
    }

    /** Tells whether a restricted firm's refused cancels and replaces are stored only within its reserve. */
    boolean isCritical() {
        return isCritical || isBacklogExceeded;
    }
}
