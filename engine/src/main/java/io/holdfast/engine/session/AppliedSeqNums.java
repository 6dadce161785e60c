package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/** For each session, a bitmap of the inbound MsgSeqNums of applied held requests that its broker may yet resend. */
final class AppliedSeqNums {
    /** Twice the default lease. It bounds the work for a broker that jumps ahead with a SequenceReset. */
    private static final long MAX_BIT_COUNT = 1 << 23;

    /** The number of the bitmap's first bit. */
    private static final int FIRST_SEQ_NUM = 0;

    /** The number after the highest that is set, or 0 if none is. */
    private static final int END_SEQ_NUM = 1;

    private static final int COLUMN_COUNT = 2;

    private final LongTable rows;
    private final LongListPool words;

    AppliedSeqNums(StateMemory memory) {
        rows = new LongTable(memory, "held-requests.applied", COLUMN_COUNT);
        words = new LongListPool(memory, "held-requests.applied");
    }

    /** The broker will not be asked for any number below {@code minResentSeqNum}. */
    void addSeqNum(int sessionId, long seqNum, long minResentSeqNum) {
        if (!rows.getFlag(sessionId, END_SEQ_NUM)) {
            rows.setValue(sessionId, FIRST_SEQ_NUM, minResentSeqNum);
        }
        long bitIndex = seqNum - rows.getValue(sessionId, FIRST_SEQ_NUM);
        if (bitIndex < 0 || bitIndex >= MAX_BIT_COUNT) {
            return;
        }
        long wordIndex = getWordIndex(sessionId, bitIndex);
        while (words.getEndIndex(sessionId) <= wordIndex) {
            words.appendElement(sessionId, 0);
        }
        words.setElement(sessionId, wordIndex, words.getElement(sessionId, wordIndex) | (1L << bitIndex));
        rows.raiseValue(sessionId, END_SEQ_NUM, seqNum + 1);
    }

    boolean containsSeqNum(int sessionId, long seqNum) {
        long bitIndex = seqNum - rows.getValue(sessionId, FIRST_SEQ_NUM);
        return bitIndex >= 0
                && seqNum < rows.getValue(sessionId, END_SEQ_NUM)
                && (words.getElement(sessionId, getWordIndex(sessionId, bitIndex)) & (1L << bitIndex)) != 0;
    }

    /** Frees the bitmap if all of its numbers are below {@code seqNum}. */
    void clearIfBelow(int sessionId, long seqNum) {
        if (rows.getFlag(sessionId, END_SEQ_NUM) && rows.getValue(sessionId, END_SEQ_NUM) <= seqNum) {
            words.trimList(sessionId, words.getEndIndex(sessionId));
            rows.setValue(sessionId, END_SEQ_NUM, 0);
        }
    }

    private long getWordIndex(int sessionId, long bitIndex) {
        return words.getStartIndex(sessionId) + bitIndex / Long.SIZE;
    }
}
