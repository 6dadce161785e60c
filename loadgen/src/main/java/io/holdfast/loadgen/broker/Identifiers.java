package io.holdfast.loadgen.broker;

import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reduces text to numbers that fit into an event. */
public final class Identifiers {
    private static final int MAX_DIGIT_COUNT = 18;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private Identifiers() {}

    /** Returns the value of a decimal identifier, and a negative hash of any other. */
    static long toNumber(DirectBuffer buffer, int offset, int length) {
        long value = length <= MAX_DIGIT_COUNT ? parseDigits(buffer, offset, length) : -1;
        return value >= 0 ? value : hashBytes(buffer, offset, length) | Long.MIN_VALUE;
    }

    /** Returns the value of at most 18 digits, or -1 if a byte is no digit. */
    static long parseDigits(DirectBuffer buffer, int offset, int length) {
        long value = 0;
        for (int index = offset; index < offset + length; index++) {
            int digit = buffer.getByte(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            value = value * 10 + digit;
        }
        return value;
    }

    /** Returns what an event records for OrderID(37). */
    public static int hashOrderId(long orderId) {
        byte[] digits = Long.toString(orderId).getBytes(StandardCharsets.US_ASCII);
        return (int) hashBytes(new UnsafeBuffer(digits), 0, digits.length);
    }

    static long hashBytes(DirectBuffer buffer, int offset, int length) {
        long hash = length;
        int index = 0;
        for (; index <= length - Long.BYTES; index += Long.BYTES) {
            hash = mixWord(hash, buffer.getLong(offset + index));
        }
        long tail = 0;
        for (; index < length; index++) {
            tail = tail << Byte.SIZE | (buffer.getByte(offset + index) & 0xFF);
        }
        return mixWord(hash, tail);
    }

    private static long mixWord(long hash, long word) {
        long product = (hash ^ word) * MULTIPLIER;
        return product ^ product >>> Integer.SIZE;
    }
}
