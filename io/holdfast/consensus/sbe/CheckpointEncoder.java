/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class CheckpointEncoder
{
    public static final int BLOCK_LENGTH = 54;
    public static final int TEMPLATE_ID = 21;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final CheckpointEncoder parentMessage = this;
    private MutableDirectBuffer buffer;
    private int offset;
    private int limit;

    public int sbeBlockLength()
    {
        return BLOCK_LENGTH;
    }

    public int sbeTemplateId()
    {
        return TEMPLATE_ID;
    }

    public int sbeSchemaId()
    {
        return SCHEMA_ID;
    }

    public int sbeSchemaVersion()
    {
        return SCHEMA_VERSION;
    }

    public String sbeSemanticType()
    {
        return "";
    }

    public MutableDirectBuffer buffer()
    {
        return buffer;
    }

    public int offset()
    {
        return offset;
    }

    public CheckpointEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        limit(offset + BLOCK_LENGTH);

        return this;
    }

    public CheckpointEncoder wrapAndApplyHeader(
        final MutableDirectBuffer buffer, final int offset, final MessageHeaderEncoder headerEncoder)
    {
        headerEncoder
            .wrap(buffer, offset)
            .blockLength(BLOCK_LENGTH)
            .templateId(TEMPLATE_ID)
            .schemaId(SCHEMA_ID)
            .version(SCHEMA_VERSION);

        return wrap(buffer, offset + MessageHeaderEncoder.ENCODED_LENGTH);
    }

    public int encodedLength()
    {
        return limit - offset;
    }

    public int limit()
    {
        return limit;
    }

    public void limit(final int limit)
    {
        this.limit = limit;
    }

    public static int logIdId()
    {
        return 1;
    }

    public static int logIdSinceVersion()
    {
        return 0;
    }

    public static int logIdEncodingOffset()
    {
        return 0;
    }

    public static int logIdEncodingLength()
    {
        return 8;
    }

    public static String logIdMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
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

    public CheckpointEncoder logId(final long value)
    {
        buffer.putLong(offset + 0, value, BYTE_ORDER);
        return this;
    }


    public static int startPositionId()
    {
        return 2;
    }

    public static int startPositionSinceVersion()
    {
        return 0;
    }

    public static int startPositionEncodingOffset()
    {
        return 8;
    }

    public static int startPositionEncodingLength()
    {
        return 8;
    }

    public static String startPositionMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long startPositionNullValue()
    {
        return -9223372036854775808L;
    }

    public static long startPositionMinValue()
    {
        return -9223372036854775807L;
    }

    public static long startPositionMaxValue()
    {
        return 9223372036854775807L;
    }

    public CheckpointEncoder startPosition(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
    }


    public static int baseIndexId()
    {
        return 3;
    }

    public static int baseIndexSinceVersion()
    {
        return 0;
    }

    public static int baseIndexEncodingOffset()
    {
        return 16;
    }

    public static int baseIndexEncodingLength()
    {
        return 8;
    }

    public static String baseIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long baseIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long baseIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long baseIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public CheckpointEncoder baseIndex(final long value)
    {
        buffer.putLong(offset + 16, value, BYTE_ORDER);
        return this;
    }


    public static int baseTermId()
    {
        return 4;
    }

    public static int baseTermSinceVersion()
    {
        return 0;
    }

    public static int baseTermEncodingOffset()
    {
        return 24;
    }

    public static int baseTermEncodingLength()
    {
        return 8;
    }

    public static String baseTermMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long baseTermNullValue()
    {
        return -9223372036854775808L;
    }

    public static long baseTermMinValue()
    {
        return -9223372036854775807L;
    }

    public static long baseTermMaxValue()
    {
        return 9223372036854775807L;
    }

    public CheckpointEncoder baseTerm(final long value)
    {
        buffer.putLong(offset + 24, value, BYTE_ORDER);
        return this;
    }


    public static int transferIdId()
    {
        return 5;
    }

    public static int transferIdSinceVersion()
    {
        return 0;
    }

    public static int transferIdEncodingOffset()
    {
        return 32;
    }

    public static int transferIdEncodingLength()
    {
        return 8;
    }

    public static String transferIdMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long transferIdNullValue()
    {
        return -9223372036854775808L;
    }

    public static long transferIdMinValue()
    {
        return -9223372036854775807L;
    }

    public static long transferIdMaxValue()
    {
        return 9223372036854775807L;
    }

    public CheckpointEncoder transferId(final long value)
    {
        buffer.putLong(offset + 32, value, BYTE_ORDER);
        return this;
    }


    public static int termId()
    {
        return 6;
    }

    public static int termSinceVersion()
    {
        return 0;
    }

    public static int termEncodingOffset()
    {
        return 40;
    }

    public static int termEncodingLength()
    {
        return 8;
    }

    public static String termMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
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

    public CheckpointEncoder term(final long value)
    {
        buffer.putLong(offset + 40, value, BYTE_ORDER);
        return this;
    }


    public static int segmentBytesId()
    {
        return 7;
    }

    public static int segmentBytesSinceVersion()
    {
        return 0;
    }

    public static int segmentBytesEncodingOffset()
    {
        return 48;
    }

    public static int segmentBytesEncodingLength()
    {
        return 4;
    }

    public static String segmentBytesMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static int segmentBytesNullValue()
    {
        return -2147483648;
    }

    public static int segmentBytesMinValue()
    {
        return -2147483647;
    }

    public static int segmentBytesMaxValue()
    {
        return 2147483647;
    }

    public CheckpointEncoder segmentBytes(final int value)
    {
        buffer.putInt(offset + 48, value, BYTE_ORDER);
        return this;
    }


    public static int votedForId()
    {
        return 8;
    }

    public static int votedForSinceVersion()
    {
        return 0;
    }

    public static int votedForEncodingOffset()
    {
        return 52;
    }

    public static int votedForEncodingLength()
    {
        return 1;
    }

    public static String votedForMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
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

    public CheckpointEncoder votedFor(final byte value)
    {
        buffer.putByte(offset + 52, value);
        return this;
    }


    public static int isReplacementId()
    {
        return 9;
    }

    public static int isReplacementSinceVersion()
    {
        return 0;
    }

    public static int isReplacementEncodingOffset()
    {
        return 53;
    }

    public static int isReplacementEncodingLength()
    {
        return 1;
    }

    public static String isReplacementMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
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

    public CheckpointEncoder isReplacement(final byte value)
    {
        buffer.putByte(offset + 53, value);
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

        final CheckpointDecoder decoder = new CheckpointDecoder();
        decoder.wrap(buffer, offset, BLOCK_LENGTH, SCHEMA_VERSION);

        return decoder.appendTo(builder);
    }
}
