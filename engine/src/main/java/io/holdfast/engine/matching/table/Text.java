package io.holdfast.engine.matching.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;

/**
 * A mutable string of bytes, held as five zero-padded words, so that it is copied, hashed and compared without a loop.
 */
public final class Text {
    public static final int MAX_LENGTH = 40;

    static final int MAX_WORD_COUNT = MAX_LENGTH / Long.BYTES;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    long word0;
    long word1;
    long word2;
    long word3;
    long word4;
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
        word0 = decodeWord(buffer, offset + 1, 0);
        word1 = decodeWord(buffer, offset + 1, 1);
        word2 = decodeWord(buffer, offset + 1, 2);
        word3 = decodeWord(buffer, offset + 1, 3);
        word4 = decodeWord(buffer, offset + 1, 4);
        return declaredLength;
    }

    /**
     * Writes an SBE text field, padded with zeros to {@link #MAX_LENGTH}. Returns the offset at which the field ends.
     */
    public int encodeField(byte[] bytes, int offset) {
        bytes[offset] = (byte) length;
        ByteArrays.putLong(bytes, offset + 1, word0);
        ByteArrays.putLong(bytes, offset + 1 + Long.BYTES, word1);
        ByteArrays.putLong(bytes, offset + 1 + 2 * Long.BYTES, word2);
        ByteArrays.putLong(bytes, offset + 1 + 3 * Long.BYTES, word3);
        ByteArrays.putLong(bytes, offset + 1 + 4 * Long.BYTES, word4);
        return offset + 1 + length;
    }

    /** Returns a keyed hash. Both factors of every word's product depend on {@code seed}. */
    public int computeHash(long seed, int scope) {
        long key = seed ^ GOLDEN_RATIO;
        long state = mixWords(seed ^ ((long) scope << Byte.SIZE | length), GOLDEN_RATIO);
        state += mixWords(word0 ^ key, word1 ^ state);
        state += mixWords(word2 ^ key, word3 ^ state);
        state += mixWords(word4 ^ key, state);
        return (int) mixWords(state, GOLDEN_RATIO);
    }

    /** Folds the 128-bit product of two words into one. */
    public static long mixWords(long first, long second) {
        return (first * second) ^ Math.multiplyHigh(first, second);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Text text
                && text.length == length
                && ((word0 ^ text.word0)
                                | (word1 ^ text.word1)
                                | (word2 ^ text.word2)
                                | (word3 ^ text.word3)
                                | (word4 ^ text.word4))
                        == 0;
    }

    @Override
    public int hashCode() {
        return computeHash(0, 0);
    }

    boolean hasWord(int index) {
        return length > index * Long.BYTES;
    }

    /** Reads the 8 bytes that end with the word's last byte, so it never passes the end of the text. */
    private long decodeWord(DirectBuffer buffer, int textOffset, int index) {
        if (!hasWord(index)) {
            return 0;
        }
        int paddingSize = Math.max(0, (index + 1) * Long.BYTES - length);
        return buffer.getLong(textOffset + index * Long.BYTES - paddingSize, LITTLE_ENDIAN)
                >>> (paddingSize * Byte.SIZE);
    }
}
