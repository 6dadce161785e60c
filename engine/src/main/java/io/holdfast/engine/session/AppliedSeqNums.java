package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import org.agrona.MutableDirectBuffer;

/** Numbered bitmaps of the inbound MsgSeqNums of applied requests that may yet arrive on another way. */
final class AppliedSeqNums {
    /** Above the default lease. It bounds the work for a broker that jumps ahead with a SequenceReset. */
    private static final long MAX_BIT_COUNT = 1 << 23;

    /** The number of the bitmap's first bit. */
    private static final int FIRST_SEQ_NUM = 0;

    /** The number after the highest that is set, or 0 if none is. */
    private static final int END_SEQ_NUM = 1;

    private static final int COLUMN_COUNT = 2;

    private final LongTable rows;
    private final LongListPool words;

    AppliedSeqNums(StateMemory memory, String name) {
        rows = new LongTable(memory, name, COLUMN_COUNT);
        words = new LongListPool(memory, name);
    }

    /** No number below {@code minSeqNum} will be looked up. */
    void addSeqNum(int bitmapId, long seqNum, long minSeqNum) {
        if (!rows.getFlag(bitmapId, END_SEQ_NUM)) {
            rows.setValue(bitmapId, FIRST_SEQ_NUM, minSeqNum);
        }
        long bitIndex = seqNum - rows.getValue(bitmapId, FIRST_SEQ_NUM);
        if (bitIndex < 0 || bitIndex >= MAX_BIT_COUNT) {
            return;
        }
        long wordIndex = getWordIndex(bitmapId, bitIndex);
        while (words.getEndIndex(bitmapId) <= wordIndex) {
            words.appendElement(bitmapId, 0);
        }
        setBits(bitmapId, wordIndex, 1L << bitIndex);
        rows.raiseValue(bitmapId, END_SEQ_NUM, seqNum + 1);
    }

    /** Adds {@code firstSeqNum} plus the index of each of {@code bits}, and frees the words below {@code minSeqNum}. */
    void addSeqNums(int bitmapId, long firstSeqNum, long bits, long minSeqNum) {
        trimBitmap(bitmapId, minSeqNum);
        long lastSeqNum = firstSeqNum + Long.SIZE - 1 - Long.numberOfLeadingZeros(bits);
        addSeqNum(bitmapId, lastSeqNum, minSeqNum);
        if (!containsSeqNum(bitmapId, lastSeqNum)) {
            return;
        }
        long skippedCount = Math.max(0, rows.getValue(bitmapId, FIRST_SEQ_NUM) - firstSeqNum);
        long bitIndex = firstSeqNum + skippedCount - rows.getValue(bitmapId, FIRST_SEQ_NUM);
        long keptBits = bits >>> skippedCount;
        long lowBits = keptBits << bitIndex;
        long highBits = Long.rotateLeft(keptBits, (int) bitIndex) ^ lowBits;
        setBits(bitmapId, getWordIndex(bitmapId, bitIndex), lowBits);
        if (highBits != 0) {
            setBits(bitmapId, getWordIndex(bitmapId, bitIndex) + 1, highBits);
        }
    }

    private void setBits(int bitmapId, long wordIndex, long bits) {
        words.setElement(bitmapId, wordIndex, words.getElement(bitmapId, wordIndex) | bits);
    }

    private void trimBitmap(int bitmapId, long minSeqNum) {
        clearIfBelow(bitmapId, minSeqNum);
        long wordCount = (minSeqNum - rows.getValue(bitmapId, FIRST_SEQ_NUM)) / Long.SIZE;
        if (rows.getFlag(bitmapId, END_SEQ_NUM) && wordCount > 0) {
            words.trimList(bitmapId, words.getStartIndex(bitmapId) + wordCount);
            rows.addValue(bitmapId, FIRST_SEQ_NUM, wordCount * Long.SIZE);
        }
    }

    void prefetchBitmap(int bitmapId, int round, PrefetchQueue queue) {
        prefetchRow(bitmapId, queue);
        words.prefetchForAppend(bitmapId, round, queue);
    }

    void prefetchRow(int bitmapId, PrefetchQueue queue) {
        rows.prefetchRow(bitmapId, queue);
    }

    boolean containsSeqNum(int bitmapId, long seqNum) {
        long bitIndex = seqNum - rows.getValue(bitmapId, FIRST_SEQ_NUM);
        return bitIndex >= 0
                && seqNum < rows.getValue(bitmapId, END_SEQ_NUM)
                && (words.getElement(bitmapId, getWordIndex(bitmapId, bitIndex)) & (1L << bitIndex)) != 0;
    }

    /** Writes the bits from {@code startSeqNum} on, in up to {@code maxLength} bytes, and returns the byte count. */
    int encodeBitmap(int bitmapId, long startSeqNum, MutableDirectBuffer buffer, int offset, int maxLength) {
        int length =
                Math.clamp(Math.ceilDiv(rows.getValue(bitmapId, END_SEQ_NUM) - startSeqNum, Byte.SIZE), 0, maxLength);
        long seqNum = startSeqNum;
        for (int byteIndex = 0; byteIndex < length; byteIndex++) {
            int bits = 0;
            for (int bitIndex = 0; bitIndex < Byte.SIZE; bitIndex++) {
                bits |= containsSeqNum(bitmapId, seqNum++) ? 1 << bitIndex : 0;
            }
            buffer.putByte(offset + byteIndex, (byte) bits);
        }
        return length;
    }

    /** Frees the bitmap if all of its numbers are below {@code seqNum}. */
    void clearIfBelow(int bitmapId, long seqNum) {
        if (rows.getFlag(bitmapId, END_SEQ_NUM) && rows.getValue(bitmapId, END_SEQ_NUM) <= seqNum) {
            words.trimList(bitmapId, words.getEndIndex(bitmapId));
            rows.setValue(bitmapId, END_SEQ_NUM, 0);
        }
    }

    /** Replaces the bitmap {@code bitmapId} with the bitmap {@code sourceId} of {@code source}. */
    void copyBitmap(int bitmapId, AppliedSeqNums source, int sourceId) {
        clearIfBelow(bitmapId, Long.MAX_VALUE);
        rows.setValue(bitmapId, FIRST_SEQ_NUM, source.rows.getValue(sourceId, FIRST_SEQ_NUM));
        rows.setValue(bitmapId, END_SEQ_NUM, source.rows.getValue(sourceId, END_SEQ_NUM));
        for (long index = source.words.getStartIndex(sourceId); index < source.words.getEndIndex(sourceId); index++) {
            words.appendElement(bitmapId, source.words.getElement(sourceId, index));
        }
    }

    private long getWordIndex(int bitmapId, long bitIndex) {
        return words.getStartIndex(bitmapId) + bitIndex / Long.SIZE;
    }
}
