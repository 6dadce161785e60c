package io.holdfast.fix.codec;

/**
 * Converts up to eight decimal digits at a time, in a little-endian word. An array needs {@link Bytes#PADDING} bytes
 * after its content.
 */
final class Digits {
    /** The lowest number that does not fit in one word. */
    static final int WORD_LIMIT = 100_000_000;

    private static final long ZEROS = 0x3030_3030_3030_3030L;
    private static final int[] POWERS_OF_TEN = {
        1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, WORD_LIMIT, 1_000_000_000
    };

    private Digits() {}

    static int getPowerOfTen(int exponent) {
        return POWERS_OF_TEN[exponent];
    }

    /** Counts the digits from {@code offset}. A byte that is no digit must follow them. */
    static int countDigits(byte[] bytes, int offset) {
        int index = offset;
        long marks = markNonDigit(Bytes.getWord(bytes, index));
        while (marks == 0) {
            index += Long.BYTES;
            marks = markNonDigit(Bytes.getWord(bytes, index));
        }
        return index - offset + (Long.numberOfTrailingZeros(marks) >>> 3);
    }

    /** Returns the value of {@code count} digits, which is 0 for none, or INVALID if it overflows. */
    static long parseDigits(byte[] bytes, int offset, int count) {
        if (count <= Long.BYTES) {
            return parseWord(bytes, offset, count);
        }
        int headCount = count % Long.BYTES;
        long value = parseWord(bytes, offset, headCount);
        for (int index = headCount; index < count; index += Long.BYTES) {
            value = Numbers.multiplyAndAdd(value, WORD_LIMIT, parseWord(bytes, offset + index, Long.BYTES));
        }
        return value;
    }

    /** Writes {@code value}, which is not negative, and returns the index after it. */
    static int encodeNumber(byte[] bytes, int offset, long value) {
        if (value >= WORD_LIMIT) {
            int index = encodeNumber(bytes, offset, value / WORD_LIMIT);
            Bytes.putWord(bytes, index, splitDigits(value % WORD_LIMIT) | ZEROS);
            return index + Long.BYTES;
        }
        long digits = splitDigits(value);
        // The last digit stays even if it is zero.
        int leadingZeroCount = Long.numberOfTrailingZeros(digits | 1L << 56) >>> 3;
        Bytes.putWord(bytes, offset, (digits | ZEROS) >>> (leadingZeroCount * Byte.SIZE));
        return offset + Long.BYTES - leadingZeroCount;
    }

    /** Writes eight decimals without their trailing zeros, and returns the index after them. */
    static int encodeDecimals(byte[] bytes, int offset, long decimals) {
        long digits = splitDigits(decimals);
        Bytes.putWord(bytes, offset, digits | ZEROS);
        return offset + Long.BYTES - (Long.numberOfLeadingZeros(digits) >>> 3);
    }

    /** Sets the high bit of the first byte that is no digit. A carry may also mark later bytes. */
    private static long markNonDigit(long word) {
        long values = word ^ ZEROS;
        return (values | (values + 0x7676_7676_7676_7676L)) & Bytes.HIGH_BITS;
    }

    /** Pads the digits with leading zeros, then merges neighbours into lanes of 2, 4 and 8 digits. */
    private static long parseWord(byte[] bytes, int offset, int count) {
        if (count == 0) {
            return 0;
        }
        long lanes = (Bytes.getWord(bytes, offset) ^ ZEROS) << (Long.SIZE - count * Byte.SIZE);
        lanes = (lanes * 10 + (lanes >>> 8)) & 0x00FF_00FF_00FF_00FFL;
        lanes = (lanes * 100 + (lanes >>> 16)) & 0x0000_FFFF_0000_FFFFL;
        return (lanes * 10_000 + (lanes >>> 32)) & 0xFFFF_FFFFL;
    }

    /** Splits into lanes of 4, 2 and 1 digits. The factors divide each lane by 100 and by 10 in fixed point. */
    private static long splitDigits(long value) {
        long lanes = value / 10_000 | (value % 10_000) << 32;
        long hundreds = ((lanes * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        lanes = hundreds | (lanes - 100 * hundreds) << 16;
        long tens = ((lanes * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | (lanes - 10 * tens) << 8;
    }
}
