package io.holdfast.gateway.admission;

import io.holdfast.protocol.sbe.BudgetStateDecoder;
import io.holdfast.protocol.sbe.Flag;

/** The sessions that the matchers' storage budget restricts, as the leader last announced them. */
public final class StorageRestrictions {
    /** The leader repeats a BudgetState for as long as it holds, and sends nothing to end it. */
    private static final long VALIDITY_NS = 1_000_000_000L;

    /** With the budget exhausted, a gateway passes this many requests at the usual cost and as many at a high one. */
    static final int RESERVED_ANSWER_COUNT = 50_000;

    private byte[] restrictedSessionBits = new byte[0];
    private boolean isExhausted;
    private long exhaustedAnswerCount;
    private long receivedNs;

    public void onBudgetState(BudgetStateDecoder state, long nowNs) {
        exhaustedAnswerCount = isExhausted && nowNs - receivedNs < VALIDITY_NS ? exhaustedAnswerCount : 0;
        receivedNs = nowNs;
        isExhausted = state.exhausted() == Flag.TRUE;
        restrictedSessionBits = new byte[state.restrictedSessionsLength()];
        state.getRestrictedSessions(restrictedSessionBits, 0, restrictedSessionBits.length);
    }

    boolean isRestricted(int sessionId, long nowNs) {
        int byteIndex = sessionId / Byte.SIZE;
        boolean isListed = byteIndex < restrictedSessionBits.length
                && (restrictedSessionBits[byteIndex] & 1 << sessionId % Byte.SIZE) != 0;
        return (isListed || isExhausted) && nowNs - receivedNs < VALIDITY_NS;
    }

    public boolean isReserveUsedUp(long nowNs) {
        return exhaustedAnswerCount >= 2 * RESERVED_ANSWER_COUNT && isExhausted && nowNs - receivedNs < VALIDITY_NS;
    }

    /** Counts an answer that the matchers will store for a restricted session, and returns what it costs that session. */
    MessageCost countAnswer() {
        return isExhausted && ++exhaustedAnswerCount > RESERVED_ANSWER_COUNT
                ? MessageCost.ANSWER_AT_STORAGE_LIMIT
                : MessageCost.RESTRICTED_ANSWER;
    }
}
