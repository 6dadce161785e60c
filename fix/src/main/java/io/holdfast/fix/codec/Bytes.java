package io.holdfast.fix.codec;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;

/** Scans that read eight bytes at a time. Words are little-endian, so the first byte is the lowest. */
final class Bytes {
    static final byte SOH = 1;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
    private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;

    private Bytes() {}

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    /** Sets the high bit of the first byte that equals {@code value}. A borrow may also mark later bytes. */
    static long markByte(long word, byte value) {
        long difference = word ^ (LOW_BITS * (value & 0xFF));
        return (difference - LOW_BITS) & ~difference & HIGH_BITS;
    }

    /** Returns the index of the first {@code value} from {@code offset}, or {@code limit} if there is none. */
    static int findByte(DirectBuffer buffer, int offset, int limit, byte value) {
        int index = offset;
        for (; index <= limit - Long.BYTES; index += Long.BYTES) {
            long marks = markByte(buffer.getLong(index, LITTLE_ENDIAN), value);
            if (marks != 0) {
                return index + (Long.numberOfTrailingZeros(marks) >>> 3);
            }
        }
        while (index < limit && buffer.getByte(index) != value) {
            index++;
        }
        return index;
    }

    /** Returns CheckSum(10) of the bytes from {@code offset} to {@code limit}. */
    static int computeChecksum(DirectBuffer buffer, int offset, int limit) {
        long laneSums = 0;
        int index = offset;
        for (; index <= limit - Long.BYTES; index += Long.BYTES) {
            long word = buffer.getLong(index, LITTLE_ENDIAN);
            // Four 16-bit lanes, each reduced modulo 256 so that no carry reaches its neighbour.
            laneSums = (laneSums + (word & EVEN_BYTES) + (word >>> Byte.SIZE & EVEN_BYTES)) & EVEN_BYTES;
        }
        int sum = (int) (laneSums + (laneSums >>> 16) + (laneSums >>> 32) + (laneSums >>> 48));
        for (; index < limit; index++) {
            sum += buffer.getByte(index);
        }
        return sum & 0xFF;
    }

    /** Returns the eight bytes that end a message: the body's last SOH, then {@code 10=nnn} and SOH. */
    static long encodeTrailer(int checksum) {
        long digits = checksum / 100 | (checksum / 10 % 10) << 8 | (checksum % 10) << 16;
        return 0x01_30_30_30_3D_30_31_01L + (digits << 32);
    }
}
