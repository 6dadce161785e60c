/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class CheckpointDecoder
{
    public static final int BLOCK_LENGTH = 54;
    public static final int TEMPLATE_ID = 21;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final CheckpointDecoder parentMessage = this;
    private DirectBuffer buffer;
    private int offset;
    private int limit;
    int actingBlockLength;
    int actingVersion;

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

    public DirectBuffer buffer()
    {
        return buffer;
    }

    public int offset()
    {
        return offset;
    }

    public CheckpointDecoder wrap(
        final DirectBuffer buffer,
        final int offset,
        final int actingBlockLength,
        final int actingVersion)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        this.actingBlockLength = actingBlockLength;
        this.actingVersion = actingVersion;
        limit(offset + actingBlockLength);

        return this;
    }

    public CheckpointDecoder wrapAndApplyHeader(
        final DirectBuffer buffer,
        final int offset,
        final MessageHeaderDecoder headerDecoder)
    {
        headerDecoder.wrap(buffer, offset);

        final int templateId = headerDecoder.templateId();
        if (TEMPLATE_ID != templateId)
        {
            throw new IllegalStateException("Invalid TEMPLATE_ID: " + templateId);
        }

        return wrap(
            buffer,
            offset + MessageHeaderDecoder.ENCODED_LENGTH,
            headerDecoder.blockLength(),
            headerDecoder.version());
    }

    public CheckpointDecoder sbeRewind()
    {
        return wrap(buffer, offset, actingBlockLength, actingVersion);
    }

    public int sbeDecodedLength()
    {
        final int currentLimit = limit();
        sbeSkip();
        final int decodedLength = encodedLength();
        limit(currentLimit);

        return decodedLength;
    }

    public int actingVersion()
    {
        return actingVersion;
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

    public long logId()
    {
        return buffer.getLong(offset + 0, BYTE_ORDER);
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

    public long startPosition()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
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

    public long baseIndex()
    {
        return buffer.getLong(offset + 16, BYTE_ORDER);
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

    public long baseTerm()
    {
        return buffer.getLong(offset + 24, BYTE_ORDER);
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

    public long transferId()
    {
        return buffer.getLong(offset + 32, BYTE_ORDER);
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

    public long term()
    {
        return buffer.getLong(offset + 40, BYTE_ORDER);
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

    public int segmentBytes()
    {
        return buffer.getInt(offset + 48, BYTE_ORDER);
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

    public byte votedFor()
    {
        return buffer.getByte(offset + 52);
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

    public byte isReplacement()
    {
        return buffer.getByte(offset + 53);
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final CheckpointDecoder decoder = new CheckpointDecoder();
        decoder.wrap(buffer, offset, actingBlockLength, actingVersion);

        return decoder.appendTo(new StringBuilder()).toString();
    }

    public StringBuilder appendTo(final StringBuilder builder)
    {
        if (null == buffer)
        {
            return builder;
        }

        final int originalLimit = limit();
        limit(offset + actingBlockLength);
        builder.append("[Checkpoint](sbeTemplateId=");
        builder.append(TEMPLATE_ID);
        builder.append("|sbeSchemaId=");
        builder.append(SCHEMA_ID);
        builder.append("|sbeSchemaVersion=");
        if (parentMessage.actingVersion != SCHEMA_VERSION)
        {
            builder.append(parentMessage.actingVersion);
            builder.append('/');
        }
        builder.append(SCHEMA_VERSION);
        builder.append("|sbeBlockLength=");
        if (actingBlockLength != BLOCK_LENGTH)
        {
            builder.append(actingBlockLength);
            builder.append('/');
        }
        builder.append(BLOCK_LENGTH);
        builder.append("):");
        builder.append("logId=");
        builder.append(this.logId());
        builder.append('|');
        builder.append("startPosition=");
        builder.append(this.startPosition());
        builder.append('|');
        builder.append("baseIndex=");
        builder.append(this.baseIndex());
        builder.append('|');
        builder.append("baseTerm=");
        builder.append(this.baseTerm());
        builder.append('|');
        builder.append("transferId=");
        builder.append(this.transferId());
        builder.append('|');
        builder.append("term=");
        builder.append(this.term());
        builder.append('|');
        builder.append("segmentBytes=");
        builder.append(this.segmentBytes());
        builder.append('|');
        builder.append("votedFor=");
        builder.append(this.votedFor());
        builder.append('|');
        builder.append("isReplacement=");
        builder.append(this.isReplacement());

        limit(originalLimit);

        return builder;
    }
    
    public CheckpointDecoder sbeSkip()
    {
        sbeRewind();

        return this;
    }
}
