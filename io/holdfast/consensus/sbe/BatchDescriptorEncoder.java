/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class BatchDescriptorEncoder
{
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final int ENCODED_LENGTH = 74;
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private int offset;
    private MutableDirectBuffer buffer;

    public BatchDescriptorEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;

        return this;
    }

    public MutableDirectBuffer buffer()
    {
        return buffer;
    }

    public int offset()
    {
        return offset;
    }

    public int encodedLength()
    {
        return ENCODED_LENGTH;
    }

    public int sbeSchemaId()
    {
        return SCHEMA_ID;
    }

    public int sbeSchemaVersion()
    {
        return SCHEMA_VERSION;
    }

    public static int checksumEncodingOffset()
    {
        return 0;
    }

    public static int checksumEncodingLength()
    {
        return 4;
    }

    public static int checksumNullValue()
    {
        return -2147483648;
    }

    public static int checksumMinValue()
    {
        return -2147483647;
    }

    public static int checksumMaxValue()
    {
        return 2147483647;
    }

    public BatchDescriptorEncoder checksum(final int value)
    {
        buffer.putInt(offset + 0, value, BYTE_ORDER);
        return this;
    }


    public static int reservedEncodingOffset()
    {
        return 4;
    }

    public static int reservedEncodingLength()
    {
        return 3;
    }

    public static short reservedNullValue()
    {
        return (short)255;
    }

    public static short reservedMinValue()
    {
        return (short)0;
    }

    public static short reservedMaxValue()
    {
        return (short)254;
    }

    public static int reservedLength()
    {
        return 3;
    }


    public BatchDescriptorEncoder reserved(final int index, final short value)
    {
        if (index < 0 || index >= 3)
        {
            throw new IndexOutOfBoundsException("index out of range: index=" + index);
        }

        final int pos = offset + 4 + (index * 1);
        buffer.putByte(pos, (byte)value);

        return this;
    }
    public BatchDescriptorEncoder putReserved(final short value0, final short value1, final short value2)
    {
        buffer.putByte(offset + 4, (byte)value0);
        buffer.putByte(offset + 5, (byte)value1);
        buffer.putByte(offset + 6, (byte)value2);

        return this;
    }

    public BatchDescriptorEncoder putReserved(final byte[] src, final int srcOffset, final int length)
    {
        if (length > 3)
        {
            throw new IllegalStateException("length > maxValue for type: " + length);
        }

        buffer.putBytes(offset + 4, src, srcOffset, length);
        for (int i = length; i < 3; i++)
        {
            buffer.putByte(offset + 4 + i, (byte)0);
        }

        return this;
    }

    public BatchDescriptorEncoder putReserved(final org.agrona.DirectBuffer src, final int srcOffset, final int length)
    {
        if (length > 3)
        {
            throw new IllegalStateException("length > maxValue for type: " + length);
        }

        buffer.putBytes(offset + 4, src, srcOffset, length);
        for (int i = length; i < 3; i++)
        {
            buffer.putByte(offset + 4 + i, (byte)0);
        }

        return this;
    }

    public static int formatVersionEncodingOffset()
    {
        return 7;
    }

    public static int formatVersionEncodingLength()
    {
        return 1;
    }

    public static short formatVersionNullValue()
    {
        return (short)255;
    }

    public static short formatVersionMinValue()
    {
        return (short)0;
    }

    public static short formatVersionMaxValue()
    {
        return (short)254;
    }

    public BatchDescriptorEncoder formatVersion(final short value)
    {
        buffer.putByte(offset + 7, (byte)value);
        return this;
    }


    public static int logIdEncodingOffset()
    {
        return 8;
    }

    public static int logIdEncodingLength()
    {
        return 8;
    }

    public static long logIdNullValue()
    {
        return -9223372036854775808L;
    }

    public static long logIdMinValue()
    {
        return -9223372036854775807L;
    }

    public static long logIdMaxValue()
    {
        return 9223372036854775807L;
    }

    public BatchDescriptorEncoder logId(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
    }


    public static int positionEncodingOffset()
    {
        return 16;
    }

    public static int positionEncodingLength()
    {
        return 8;
    }

    public static long positionNullValue()
    {
        return -9223372036854775808L;
    }

    public static long positionMinValue()
    {
        return -9223372036854775807L;
    }

    public static long positionMaxValue()
    {
        return 9223372036854775807L;
    }

    public BatchDescriptorEncoder position(final long value)
    {
        buffer.putLong(offset + 16, value, BYTE_ORDER);
        return this;
    }


    public static int termEncodingOffset()
    {
        return 24;
    }

    public static int termEncodingLength()
    {
        return 8;
    }

    public static long termNullValue()
    {
        return -9223372036854775808L;
    }

    public static long termMinValue()
    {
        return -9223372036854775807L;
    }

    public static long termMaxValue()
    {
        return 9223372036854775807L;
    }

    public BatchDescriptorEncoder term(final long value)
    {
        buffer.putLong(offset + 24, value, BYTE_ORDER);
        return this;
    }


    public static int commitIndexEncodingOffset()
    {
        return 32;
    }

    public static int commitIndexEncodingLength()
    {
        return 8;
    }

    public static long commitIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long commitIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long commitIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public BatchDescriptorEncoder commitIndex(final long value)
    {
        buffer.putLong(offset + 32, value, BYTE_ORDER);
        return this;
    }


    public static int votedForEncodingOffset()
    {
        return 40;
    }

    public static int votedForEncodingLength()
    {
        return 1;
    }

    public static byte votedForNullValue()
    {
        return (byte)-128;
    }

    public static byte votedForMinValue()
    {
        return (byte)-127;
    }

    public static byte votedForMaxValue()
    {
        return (byte)127;
    }

    public BatchDescriptorEncoder votedFor(final byte value)
    {
        buffer.putByte(offset + 40, value);
        return this;
    }


    public static int isReplacementEncodingOffset()
    {
        return 41;
    }

    public static int isReplacementEncodingLength()
    {
        return 1;
    }

    public static byte isReplacementNullValue()
    {
        return (byte)-128;
    }

    public static byte isReplacementMinValue()
    {
        return (byte)-127;
    }

    public static byte isReplacementMaxValue()
    {
        return (byte)127;
    }

    public BatchDescriptorEncoder isReplacement(final byte value)
    {
        buffer.putByte(offset + 41, value);
        return this;
    }


    public static int entriesLengthEncodingOffset()
    {
        return 42;
    }

    public static int entriesLengthEncodingLength()
    {
        return 4;
    }

    public static int entriesLengthNullValue()
    {
        return -2147483648;
    }

    public static int entriesLengthMinValue()
    {
        return -2147483647;
    }

    public static int entriesLengthMaxValue()
    {
        return 2147483647;
    }

    public BatchDescriptorEncoder entriesLength(final int value)
    {
        buffer.putInt(offset + 42, value, BYTE_ORDER);
        return this;
    }


    public static int entriesChecksumEncodingOffset()
    {
        return 46;
    }

    public static int entriesChecksumEncodingLength()
    {
        return 4;
    }

    public static int entriesChecksumNullValue()
    {
        return -2147483648;
    }

    public static int entriesChecksumMinValue()
    {
        return -2147483647;
    }

    public static int entriesChecksumMaxValue()
    {
        return 2147483647;
    }

    public BatchDescriptorEncoder entriesChecksum(final int value)
    {
        buffer.putInt(offset + 46, value, BYTE_ORDER);
        return this;
    }


    public static int previousTermEncodingOffset()
    {
        return 50;
    }

    public static int previousTermEncodingLength()
    {
        return 8;
    }

    public static long previousTermNullValue()
    {
        return -9223372036854775808L;
    }

    public static long previousTermMinValue()
    {
        return -9223372036854775807L;
    }

    public static long previousTermMaxValue()
    {
        return 9223372036854775807L;
    }

    public BatchDescriptorEncoder previousTerm(final long value)
    {
        buffer.putLong(offset + 50, value, BYTE_ORDER);
        return this;
    }


    public static int lastIndexEncodingOffset()
    {
        return 58;
    }

    public static int lastIndexEncodingLength()
    {
        return 8;
    }

    public static long lastIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long lastIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long lastIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public BatchDescriptorEncoder lastIndex(final long value)
    {
        buffer.putLong(offset + 58, value, BYTE_ORDER);
        return this;
    }


    public static int lastTermEncodingOffset()
    {
        return 66;
    }

    public static int lastTermEncodingLength()
    {
        return 8;
    }

    public static long lastTermNullValue()
    {
        return -9223372036854775808L;
    }

    public static long lastTermMinValue()
    {
        return -9223372036854775807L;
    }

    public static long lastTermMaxValue()
    {
        return 9223372036854775807L;
    }

    public BatchDescriptorEncoder lastTerm(final long value)
    {
        buffer.putLong(offset + 66, value, BYTE_ORDER);
        return this;
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        return appendTo(new StringBuilder()).toString();
    }

    public StringBuilder appendTo(final StringBuilder builder)
    {
        if (null == buffer)
        {
            return builder;
        }

        final BatchDescriptorDecoder decoder = new BatchDescriptorDecoder();
        decoder.wrap(buffer, offset);

        return decoder.appendTo(builder);
    }
}
