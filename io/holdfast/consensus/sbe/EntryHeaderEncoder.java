/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class EntryHeaderEncoder
{
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final int ENCODED_LENGTH = 28;
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private int offset;
    private MutableDirectBuffer buffer;

    public EntryHeaderEncoder wrap(final MutableDirectBuffer buffer, final int offset)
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

    public static int indexEncodingOffset()
    {
        return 0;
    }

    public static int indexEncodingLength()
    {
        return 8;
    }

    public static long indexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long indexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long indexMaxValue()
    {
        return 9223372036854775807L;
    }

    public EntryHeaderEncoder index(final long value)
    {
        buffer.putLong(offset + 0, value, BYTE_ORDER);
        return this;
    }


    public static int termEncodingOffset()
    {
        return 8;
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

    public EntryHeaderEncoder term(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
    }


    public static int timestampNsEncodingOffset()
    {
        return 16;
    }

    public static int timestampNsEncodingLength()
    {
        return 8;
    }

    public static long timestampNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long timestampNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long timestampNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public EntryHeaderEncoder timestampNs(final long value)
    {
        buffer.putLong(offset + 16, value, BYTE_ORDER);
        return this;
    }


    public static int payloadLengthEncodingOffset()
    {
        return 24;
    }

    public static int payloadLengthEncodingLength()
    {
        return 4;
    }

    public static int payloadLengthNullValue()
    {
        return -2147483648;
    }

    public static int payloadLengthMinValue()
    {
        return -2147483647;
    }

    public static int payloadLengthMaxValue()
    {
        return 2147483647;
    }

    public EntryHeaderEncoder payloadLength(final int value)
    {
        buffer.putInt(offset + 24, value, BYTE_ORDER);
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

        final EntryHeaderDecoder decoder = new EntryHeaderDecoder();
        decoder.wrap(buffer, offset);

        return decoder.appendTo(builder);
    }
}
