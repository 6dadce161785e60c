package io.holdfast.engine.matching.table;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/**
 * A mutable string of bytes, held as five zero-padded words, so that it is copied, hashed and compared without a loop.
 */
public final class Text {
    public static final int MAX_LENGTH = 40;

    static final int MAX_WORD_COUNT = MAX_LENGTH / Long.BYTES;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private static final int LENGTH_MASK = 63;

    /** The bits of a word that belong to a text, at 8 times the text's length plus the word's index. */
    private static final long[] WORD_MASKS = IntStream.range(0, (LENGTH_MASK + 1) * Long.BYTES)
            .map(index -> Math.clamp(index / Long.BYTES - index % Long.BYTES * Long.BYTES, 0, Long.BYTES))
            .mapToLong(byteCount -> byteCount == 0 ? 0 : -1L >>> (Long.SIZE - byteCount * Byte.SIZE))
            .toArray();

    long word0;
    long word1;
    long word2;
    long word3;
    long word4;
    int length;

    /** Truncates {@code value} to {@link #MAX_LENGTH}. */
    public static Text fromString(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.ISO_8859_1);
        byte[] field = new byte[1 + MAX_LENGTH];
        field[0] = (byte) Math.min(bytes.length, MAX_LENGTH);
        System.arraycopy(bytes, 0, field, 1, field[0]);
        Text text = new Text();
        text.decodeField(field, 0, MAX_LENGTH);
        return text;
    }

    public int getLength() {
        return length;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public void copyText(Text source) {
        length = source.length;
        word0 = source.word0;
        word1 = source.word1;
        word2 = source.word2;
        word3 = source.word3;
        word4 = source.word4;
    }

    public void clear() {
        length = 0;
        word0 = 0;
        word1 = 0;
        word2 = 0;
        word3 = 0;
        word4 = 0;
    }

    /**
     * Reads the SBE text field at {@code offset}, truncated to {@code maxLength}. It always loads {@link #MAX_LENGTH} bytes
     * after the length, so that no branch depends on it.
     *
     * @return the length that the field declares
     */
    public int decodeField(byte[] bytes, int offset, int maxLength) {
        ByteArrays.checkRange(bytes, offset, 1 + MAX_LENGTH);
        int declaredLength = ByteArrays.getUnsignedByte(bytes, offset);
        length = Math.min(declaredLength, maxLength);
        word0 = decodeWord(bytes, offset, 0);
        word1 = decodeWord(bytes, offset, 1);
        word2 = decodeWord(bytes, offset, 2);
        word3 = decodeWord(bytes, offset, 3);
        word4 = decodeWord(bytes, offset, 4);
        return declaredLength;
    }

    /** Like {@link #decodeField}, for a text that mostly fits in one word. */
    public int decodeShortField(byte[] bytes, int offset, int maxLength) {
        ByteArrays.checkRange(bytes, offset, 1 + MAX_LENGTH);
        length = ByteArrays.getUnsignedByte(bytes, offset);
        if (length > Long.BYTES) {
            return decodeField(bytes, offset, maxLength);
        }
        word0 = decodeWord(bytes, offset, 0);
        word1 = 0;
        word2 = 0;
        word3 = 0;
        word4 = 0;
        return length;
    }

    /** Like {@link #encodeField}, for a text that mostly fits in one word. The padding may be shorter. */
    public int encodeShortField(byte[] bytes, int offset) {
        if (length > Long.BYTES) {
            return encodeField(bytes, offset);
        }
        ByteArrays.checkRange(bytes, offset, 1 + MAX_LENGTH);
        ByteArrays.putByte(bytes, offset, length);
        ByteArrays.putLong(bytes, offset + 1L, word0);
        return offset + 1 + length;
    }

    /**
     * Writes an SBE text field, padded with zeros to {@link #MAX_LENGTH}. Returns the offset at which the field ends.
     */
    public int encodeField(byte[] bytes, int offset) {
        ByteArrays.checkRange(bytes, offset, 1 + MAX_LENGTH);
        ByteArrays.putByte(bytes, offset, length);
        ByteArrays.putLong(bytes, offset + 1L, word0);
        ByteArrays.putLong(bytes, offset + 1L + Long.BYTES, word1);
        ByteArrays.putLong(bytes, offset + 1L + 2 * Long.BYTES, word2);
        ByteArrays.putLong(bytes, offset + 1L + 3 * Long.BYTES, word3);
        ByteArrays.putLong(bytes, offset + 1L + 4 * Long.BYTES, word4);
        return offset + 1 + length;
    }

    /** Returns a keyed hash. Both factors of every word's product depend on {@code seed}. */
    public int computeHash(long seed, int scope) {
        return (int) computeLongHash(seed, scope);
    }

    /** Its low half is {@link #computeHash}. */
    public long computeLongHash(long seed, int scope) {
        long key = seed ^ GOLDEN_RATIO;
        long state = mixWords(seed ^ ((long) scope << Byte.SIZE | length), GOLDEN_RATIO);
        state += mixWords(word0 ^ key, word1 ^ state);
        state += mixWords(word2 ^ key, word3 ^ state);
        state += mixWords(word4 ^ key, state);
        return mixWords(state, GOLDEN_RATIO);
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

    @Override
    public String toString() {
        byte[] field = new byte[1 + MAX_LENGTH];
        encodeField(field, 0);
        return new String(field, 1, length, StandardCharsets.ISO_8859_1);
    }

    boolean hasWord(int index) {
        return length > index * Long.BYTES;
    }

    /** Returns the bits of word {@code index} that belong to the text. */
    long getWordMask(int index) {
        return WORD_MASKS[(length & LENGTH_MASK) * Long.BYTES + index];
    }

    private long decodeWord(byte[] bytes, long fieldOffset, int index) {
        return ByteArrays.getLong(bytes, fieldOffset + 1 + (long) index * Long.BYTES) & getWordMask(index);
    }
}
