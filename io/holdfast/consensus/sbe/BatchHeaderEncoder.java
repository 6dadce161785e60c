/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class BatchHeaderEncoder
{
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final int ENCODED_LENGTH = 42;
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private int offset;
    private MutableDirectBuffer buffer;

    public BatchHeaderEncoder wrap(final MutableDirectBuffer buffer, final int offset)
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

    public BatchHeaderEncoder checksum(final int value)
    {
        buffer.putInt(offset + 0, value, BYTE_ORDER);
        return this;
    }


    public static int entriesLengthEncodingOffset()
    {
        return 4;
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

    public BatchHeaderEncoder entriesLength(final int value)
    {
        buffer.putInt(offset + 4, value, BYTE_ORDER);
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

    public BatchHeaderEncoder logId(final long value)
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

    public BatchHeaderEncoder position(final long value)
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

    public BatchHeaderEncoder term(final long value)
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

    public BatchHeaderEncoder commitIndex(final long value)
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

    public BatchHeaderEncoder votedFor(final byte value)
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

    public BatchHeaderEncoder isReplacement(final byte value)
    {
        buffer.putByte(offset + 41, value);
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

        final BatchHeaderDecoder decoder = new BatchHeaderDecoder();
        decoder.wrap(buffer, offset);

        return decoder.appendTo(builder);
    }
}
