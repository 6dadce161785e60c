package io.holdfast.fix.codec;

import io.holdfast.protocol.Messages;

/**
 * Parses FIX integers and decimals from a value that SOH follows. A fault is a sentinel, because an exception per bad
 * field would allocate. INVALID is its own negation, so a sign leaves it unchanged.
 */
final class Numbers {
    static final long INVALID = Long.MIN_VALUE;
    static final int PRICE_DECIMALS = Long.toString(Messages.PRICE_SCALE).length() - 1;

    private Numbers() {}

    /** Parses an optional minus sign and digits. */
    static long parseInteger(byte[] bytes, int offset, int limit) {
        int start = skipSign(bytes, offset);
        int count = Digits.countDigits(bytes, start);
        if (count == 0 || start + count != limit) {
            return INVALID;
        }
        long value = Digits.parseDigits(bytes, start, count);
        return start > offset ? -value : value;
    }

    /** Returns the decimal times 10 to the power {@code scale}, or INVALID unless that is an exact long. */
    static long parseDecimal(byte[] bytes, int offset, int limit, int scale) {
        int pointIndex = findPoint(bytes, offset, limit);
        if (pointIndex < 0) {
            return INVALID;
        }
        int decimalCount = Math.min(Math.max(limit - pointIndex - 1, 0), scale);
        for (int index = pointIndex + 1 + decimalCount; index < limit; index++) {
            if (bytes[index] != '0') {
                return INVALID;
            }
        }
        int start = skipSign(bytes, offset);
        long value = multiplyAndAdd(
                Digits.parseDigits(bytes, start, pointIndex - start),
                Digits.getPowerOfTen(scale),
                Digits.parseDigits(bytes, pointIndex + 1, decimalCount) * Digits.getPowerOfTen(scale - decimalCount));
        return start > offset ? -value : value;
    }

    /** Checks the syntax alone: an optional minus sign, then at least one digit and at most one point. */
    static boolean isDecimal(byte[] bytes, int offset, int limit) {
        return findPoint(bytes, offset, limit) >= 0;
    }

    /** Returns INVALID if {@code value} is INVALID or the result overflows. The other operands are not negative. */
    static long multiplyAndAdd(long value, long factor, long addend) {
        long product = value * factor;
        return Math.multiplyHigh(value, factor) != 0 || (product | (product + addend)) < 0 ? INVALID : product + addend;
    }

    /** Returns the index of the point, {@code limit} for a decimal without one, or -1 for a malformed value. */
    private static int findPoint(byte[] bytes, int offset, int limit) {
        int start = skipSign(bytes, offset);
        int pointIndex = start + Digits.countDigits(bytes, start);
        if (bytes[pointIndex] != '.') {
            return pointIndex == limit && limit > start ? limit : -1;
        }
        int end = pointIndex + 1 + Digits.countDigits(bytes, pointIndex + 1);
        return end == limit && limit > start + 1 ? pointIndex : -1;
    }

    private static int skipSign(byte[] bytes, int offset) {
        return bytes[offset] == '-' ? offset + 1 : offset;
    }
}
