package io.holdfast.engine.matching.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** A mutable string of bytes, held as zero-padded words so that it is copied, hashed and compared 8 bytes at a time. */
public final class Text {
    public static final int MAX_LENGTH = 40;
    static final int MAX_WORD_COUNT = MAX_LENGTH / Long.BYTES;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    final long[] words = new long[MAX_WORD_COUNT];
    int length;

    public int getLength() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    /**
     * Reads the SBE text field at {@code offset}, which follows at least 8 bytes of its message. The value is truncated
     * to {@code maxLength} and to the buffer's capacity.
     *
     * @return the length that the field declares
     */
    public int decodeField(DirectBuffer buffer, int offset, int maxLength) {
        int available = buffer.capacity() - offset - 1;
        int declaredLength = available < 0 ? 0 : buffer.getByte(offset) & 0xFF;
        length = Math.max(0, Math.min(Math.min(declaredLength, maxLength), available));
        int fullWordCount = length / Long.BYTES;
        for (int index = 0; index < fullWordCount; index++) {
            words[index] = buffer.getLong(offset + 1 + index * Long.BYTES, LITTLE_ENDIAN);
        }
        int tailBitCount = length % Long.BYTES * Byte.SIZE;
        if (tailBitCount != 0) {
            long lastBytes = buffer.getLong(offset + 1 + length - Long.BYTES, LITTLE_ENDIAN);
            words[fullWordCount] = lastBytes >>> (Long.SIZE - tailBitCount);
        }
        return declaredLength;
    }

    /** Writes an SBE text field, and up to 7 zeros after it. Returns the offset at which the field ends. */
    public int encodeField(MutableDirectBuffer buffer, int offset) {
        buffer.putByte(offset, (byte) length);
        for (int index = 0; index < toWordCount(length); index++) {
            buffer.putLong(offset + 1 + index * Long.BYTES, words[index], LITTLE_ENDIAN);
        }
        return offset + 1 + length;
    }

    /** Returns a keyed hash. Every word is multiplied by a value that depends on {@code seed}. */
    public int computeHash(long seed, int scope) {
        long state = mixWords(seed ^ ((long) scope << Byte.SIZE | length), GOLDEN_RATIO);
        for (int index = 0; index < toWordCount(length); index++) {
            state += mixWords(words[index] ^ seed, state ^ GOLDEN_RATIO);
        }
        return (int) mixWords(state, GOLDEN_RATIO);
    }

    /** Folds the 128-bit product of two words into one. */
    public static long mixWords(long first, long second) {
        return (first * second) ^ Math.multiplyHigh(first, second);
    }

    static int toWordCount(int length) {
        return (length + Long.BYTES - 1) >>> 3;
    }

    @Override
    public boolean equals(Object other) {
        if (!(other instanceof Text text) || text.length != length) {
            return false;
        }
        for (int index = 0; index < toWordCount(length); index++) {
            if (words[index] != text.words[index]) {
                return false;
            }
        }
        return true;
    }

    @Override
    public int hashCode() {
        long state = length;
        for (int index = 0; index < toWordCount(length); index++) {
            state = mixWords(state ^ words[index], GOLDEN_RATIO);
        }
        return (int) state;
    }
}
