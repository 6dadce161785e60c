package io.holdfast.loadgen.workload;

import java.util.HexFormat;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes a request's number as a ClOrdID from which it can be read again: 20 decimal digits, or a UUID of random appearance. */
public final class NumberedClOrdIds {
    private static final int DECIMAL_LENGTH = 20;
    private static final int NUMBER_DIGIT_COUNT = 10;
    private static final int UUID_LENGTH = 36;
    private static final int HEX_DIGIT_COUNT = 8;
    private static final HexFormat HEX = HexFormat.of();

    /** A UUID ends with the number times this factor. Its product with the inverse is 1 modulo 2^32. */
    private static final int FACTOR = 0x9E3779B1;

    private static final int INVERSE_FACTOR = 0x0E8B2F51;

    private final boolean isUuid;
    private final UnsafeBuffer text;

    public NumberedClOrdIds(boolean isUuid) {
        this.isUuid = isUuid;
        text = new UnsafeBuffer(new byte[isUuid ? UUID_LENGTH : DECIMAL_LENGTH]);
    }

    /** Returns the number of the ClOrdID whose length prefix is at {@code offset}, or 0 if it has neither length. */
    public static int parseClOrdId(DirectBuffer buffer, int offset) {
        int length = buffer.getByte(offset);
        int endOffset = offset + 1 + length;
        if (length == DECIMAL_LENGTH) {
            return buffer.parseNaturalIntAscii(endOffset - NUMBER_DIGIT_COUNT, NUMBER_DIGIT_COUNT);
        }
        int product = 0;
        for (int index = endOffset - HEX_DIGIT_COUNT; length == UUID_LENGTH && index < endOffset; index++) {
            product = product << 4 | HexFormat.fromHexDigit(buffer.getByte(index));
        }
        return product * INVERSE_FACTOR;
    }

    public int getLength() {
        return text.capacity();
    }

    /** The result is valid until the next call. */
    public DirectBuffer formatClOrdId(int number) {
        if (!isUuid) {
            text.putNaturalPaddedIntAscii(0, DECIMAL_LENGTH, number);
            return text;
        }
        long high = mixBits(number);
        long low = mixBits(high) << Integer.SIZE | Integer.toUnsignedLong(number * FACTOR);
        for (int index = UUID_LENGTH - 1; index >= 0; index--) {
            if (index == 8 || index == 13 || index == 18 || index == 23) {
                text.putByte(index, (byte) '-');
            } else {
                text.putByte(index, (byte) HEX.toLowHexDigit((int) low));
                low = low >>> 4 | high << (Long.SIZE - 4);
                high >>>= 4;
            }
        }
        return text;
    }

    private static long mixBits(long value) {
        long mixed = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ mixed >>> 27) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 31;
    }
}
