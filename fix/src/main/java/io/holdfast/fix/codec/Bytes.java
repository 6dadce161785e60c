package io.holdfast.fix.codec;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.agrona.DirectBuffer;

/** Scans that read eight bytes at a time. Words are little-endian, so the first byte is the lowest. */
final class Bytes {
    static final byte SOH = 1;
    static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    /** Spare bytes after the content of an array, so that a word can start anywhere in it or just after it. */
    static final int PADDING = 2 * Long.BYTES;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long EVEN_BYTES = 0x00FF_00FF_00FF_00FFL;

    private Bytes() {}

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    /** Sets the high bit of the first SOH. A borrow may also mark later bytes. */
    private static long markSeparator(long word) {
        long difference = word ^ (LOW_BITS * SOH);
        return (difference - LOW_BITS) & ~difference & HIGH_BITS;
    }

    static long getWord(byte[] bytes, int index) {
        return (long) WORDS.get(bytes, index);
    }

    static void putWord(byte[] bytes, int index, long word) {
        WORDS.set(bytes, index, word);
    }

    /** Returns the index of the first SOH from {@code offset}. There must be one before the padding. */
    static int findSeparator(byte[] bytes, int offset) {
        int index = offset;
        long marks = markSeparator(getWord(bytes, index));
        while (marks == 0) {
            index += Long.BYTES;
            marks = markSeparator(getWord(bytes, index));
        }
        return index + (Long.numberOfTrailingZeros(marks) >>> 3);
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
