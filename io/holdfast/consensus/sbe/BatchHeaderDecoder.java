/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class BatchHeaderDecoder
{
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final int ENCODED_LENGTH = 42;
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private int offset;
    private DirectBuffer buffer;

    public BatchHeaderDecoder wrap(final DirectBuffer buffer, final int offset)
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

    public static int checksumEncodingOffset()
    {
        return 0;
    }

    public static int checksumEncodingLength()
    {
        return 4;
    }

    public static int checksumSinceVersion()
    {
        return 0;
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

    public int checksum()
    {
        return buffer.getInt(offset + 0, BYTE_ORDER);
    }


    public static int entriesLengthEncodingOffset()
    {
        return 4;
    }

    public static int entriesLengthEncodingLength()
    {
        return 4;
    }

    public static int entriesLengthSinceVersion()
    {
        return 0;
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

    public int entriesLength()
    {
        return buffer.getInt(offset + 4, BYTE_ORDER);
    }


    public static int logIdEncodingOffset()
    {
        return 8;
    }

    public static int logIdEncodingLength()
    {
        return 8;
    }

    public static int logIdSinceVersion()
    {
        return 0;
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

    public long logId()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
    }


    public static int positionEncodingOffset()
    {
        return 16;
    }

    public static int positionEncodingLength()
    {
        return 8;
    }

    public static int positionSinceVersion()
    {
        return 0;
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

    public long position()
    {
        return buffer.getLong(offset + 16, BYTE_ORDER);
    }


    public static int termEncodingOffset()
    {
        return 24;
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
        return buffer.getLong(offset + 24, BYTE_ORDER);
    }


    public static int commitIndexEncodingOffset()
    {
        return 32;
    }

    public static int commitIndexEncodingLength()
    {
        return 8;
    }

    public static int commitIndexSinceVersion()
    {
        return 0;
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

    public long commitIndex()
    {
        return buffer.getLong(offset + 32, BYTE_ORDER);
    }


    public static int votedForEncodingOffset()
    {
        return 40;
    }

    public static int votedForEncodingLength()
    {
        return 1;
    }

    public static int votedForSinceVersion()
    {
        return 0;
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

    public byte votedFor()
    {
        return buffer.getByte(offset + 40);
    }


    public static int isReplacementEncodingOffset()
    {
        return 41;
    }

    public static int isReplacementEncodingLength()
    {
        return 1;
    }

    public static int isReplacementSinceVersion()
    {
        return 0;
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

    public byte isReplacement()
    {
        return buffer.getByte(offset + 41);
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
        builder.append("checksum=");
        builder.append(this.checksum());
        builder.append('|');
        builder.append("entriesLength=");
        builder.append(this.entriesLength());
        builder.append('|');
        builder.append("logId=");
        builder.append(this.logId());
        builder.append('|');
        builder.append("position=");
        builder.append(this.position());
        builder.append('|');
        builder.append("term=");
        builder.append(this.term());
        builder.append('|');
        builder.append("commitIndex=");
        builder.append(this.commitIndex());
        builder.append('|');
        builder.append("votedFor=");
        builder.append(this.votedFor());
        builder.append('|');
        builder.append("isReplacement=");
        builder.append(this.isReplacement());
        builder.append(')');

        return builder;
    }
}
