package io.holdfast.fix.codec;

import io.holdfast.protocol.Messages;
import org.agrona.DirectBuffer;

/** Parses FIX integers and decimals. A fault is a sentinel, because an exception per bad field would allocate. */
final class Numbers {
    static final long INVALID = Long.MIN_VALUE;
    static final int PRICE_DECIMALS = Long.toString(Messages.PRICE_SCALE).length() - 1;

    private static final long MAX_BEFORE_DIGIT = Long.MAX_VALUE / 10;

    private Numbers() {}

    /** Parses an optional minus sign and digits. */
    static long parseInteger(DirectBuffer buffer, int offset, int limit) {
        int index = skipSign(buffer, offset, limit);
        boolean negative = index > offset;
        long value = index < limit ? 0 : INVALID;
        for (; index < limit && value != INVALID; index++) {
            value = appendDigit(value, buffer.getByte(index));
        }
        return negative ? -value : value;
    }

    /** Returns the decimal times 10 to the power {@code scale}, or INVALID unless that is an exact long. */
    static long parseDecimal(DirectBuffer buffer, int offset, int limit, int scale) {
        if (!isDecimal(buffer, offset, limit)) {
            return INVALID;
        }
        int index = skipSign(buffer, offset, limit);
        boolean negative = index > offset;
        long value = 0;
        for (; index < limit && buffer.getByte(index) != '.'; index++) {
            value = appendDigit(value, buffer.getByte(index));
        }
        index++;
        for (int decimal = 0; decimal < scale; decimal++, index++) {
            value = appendDigit(value, index < limit ? buffer.getByte(index) : '0');
        }
        for (; index < limit; index++) {
            if (buffer.getByte(index) != '0') {
                return INVALID;
            }
        }
        return negative ? -value : value;
    }

    /** Checks the syntax alone: an optional minus sign, then at least one digit and at most one point. */
    static boolean isDecimal(DirectBuffer buffer, int offset, int limit) {
        int start = skipSign(buffer, offset, limit);
        int pointCount = 0;
        for (int index = start; index < limit; index++) {
            byte character = buffer.getByte(index);
            if (character == '.') {
                pointCount++;
            } else if (!Bytes.isDigit(character)) {
                return false;
            }
        }
        return pointCount <= 1 && limit - start > pointCount;
    }

    private static int skipSign(DirectBuffer buffer, int offset, int limit) {
        return offset < limit && buffer.getByte(offset) == '-' ? offset + 1 : offset;
    }

    /** INVALID propagates, also through negation. */
    private static long appendDigit(long value, int character) {
        if (!Bytes.isDigit(character) || Long.compareUnsigned(value, MAX_BEFORE_DIGIT) > 0) {
            return INVALID;
        }
        long result = value * 10 + character - '0';
        return result < 0 ? INVALID : result;
    }
}
