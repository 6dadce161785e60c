package io.holdfast.engine.matching.table;

import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Access to a byte array without a bounds check for each field: the caller covers a whole message with one {@link #checkRange},
 * or owns an array of a fixed size. Agrona's buffers may be on or off the heap, so the compiler must reload every field after
 * each of their accesses. After these it need not. Like the state memory, it assumes a little-endian processor.
 */
public final class ByteArrays {
    private static final long BASE_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

    private ByteArrays() {}

    /** {@code length} must not be negative. */
    public static void checkRange(byte[] bytes, int offset, int length) {
        if (Integer.toUnsignedLong(offset) + length > bytes.length) {
            throw createBoundsException(bytes, offset, length);
        }
    }

    public static int getUnsignedByte(byte[] bytes, long offset) {
        return Byte.toUnsignedInt(UnsafeApi.getByte(Objects.requireNonNull(bytes), BASE_OFFSET + offset));
    }

    public static int getUnsignedShort(byte[] bytes, long offset) {
        return UnsafeApi.getChar(Objects.requireNonNull(bytes), BASE_OFFSET + offset);
    }

    public static int getInt(byte[] bytes, long offset) {
        return UnsafeApi.getInt(Objects.requireNonNull(bytes), BASE_OFFSET + offset);
    }

    public static long getLong(byte[] bytes, long offset) {
        return UnsafeApi.getLong(Objects.requireNonNull(bytes), BASE_OFFSET + offset);
    }

    public static void putByte(byte[] bytes, long offset, int value) {
        UnsafeApi.putByte(Objects.requireNonNull(bytes), BASE_OFFSET + offset, (byte) value);
    }

    public static void putInt(byte[] bytes, long offset, int value) {
        UnsafeApi.putInt(Objects.requireNonNull(bytes), BASE_OFFSET + offset, value);
    }

    public static void putLong(byte[] bytes, long offset, long value) {
        UnsafeApi.putLong(Objects.requireNonNull(bytes), BASE_OFFSET + offset, value);
    }

    private static IndexOutOfBoundsException createBoundsException(byte[] bytes, int offset, int length) {
        return new IndexOutOfBoundsException("offset=" + offset + " length=" + length + " capacity=" + bytes.length);
    }
}
