/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class EntryHeaderDecoder
{
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final int ENCODED_LENGTH = 28;
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private int offset;
    private DirectBuffer buffer;

    public EntryHeaderDecoder wrap(final DirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;

        return this;
    }

    public DirectBuffer buffer()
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

    public static int indexSinceVersion()
    {
        return 0;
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

    public long index()
    {
        return buffer.getLong(offset + 0, BYTE_ORDER);
    }


    public static int termEncodingOffset()
    {
        return 8;
    }

    public static int termEncodingLength()
    {
        return 8;
    }

    public static int termSinceVersion()
    {
        return 0;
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

    public long term()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
    }


    public static int timestampNsEncodingOffset()
    {
        return 16;
    }

    public static int timestampNsEncodingLength()
    {
        return 8;
    }

    public static int timestampNsSinceVersion()
    {
        return 0;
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

    public long timestampNs()
    {
        return buffer.getLong(offset + 16, BYTE_ORDER);
    }


    public static int payloadLengthEncodingOffset()
    {
        return 24;
    }

    public static int payloadLengthEncodingLength()
    {
        return 4;
    }

    public static int payloadLengthSinceVersion()
    {
        return 0;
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

    public int payloadLength()
    {
        return buffer.getInt(offset + 24, BYTE_ORDER);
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

        builder.append('(');
        builder.append("index=");
        builder.append(this.index());
        builder.append('|');
        builder.append("term=");
        builder.append(this.term());
        builder.append('|');
        builder.append("timestampNs=");
        builder.append(this.timestampNs());
        builder.append('|');
        builder.append("payloadLength=");
        builder.append(this.payloadLength());
        builder.append(')');

        return builder;
    }
}
