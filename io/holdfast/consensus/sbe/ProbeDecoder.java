/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class ProbeDecoder
{
    public static final int BLOCK_LENGTH = 59;
    public static final int TEMPLATE_ID = 17;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final ProbeDecoder parentMessage = this;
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

    public ProbeDecoder wrap(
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

    public ProbeDecoder wrapAndApplyHeader(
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

    public ProbeDecoder sbeRewind()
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

    public static int requestTimeNsId()
    {
        return 1;
    }

    public static int requestTimeNsSinceVersion()
    {
        return 0;
    }

    public static int requestTimeNsEncodingOffset()
    {
        return 0;
    }

    public static int requestTimeNsEncodingLength()
    {
        return 8;
    }

    public static String requestTimeNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long requestTimeNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long requestTimeNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long requestTimeNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public long requestTimeNs()
    {
        return buffer.getLong(offset + 0, BYTE_ORDER);
    }


    public static int gatewayDelayNsId()
    {
        return 2;
    }

    public static int gatewayDelayNsSinceVersion()
    {
        return 0;
    }

    public static int gatewayDelayNsEncodingOffset()
    {
        return 8;
    }

    public static int gatewayDelayNsEncodingLength()
    {
        return 8;
    }

    public static String gatewayDelayNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long gatewayDelayNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long gatewayDelayNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long gatewayDelayNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public long gatewayDelayNs()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
    }


    public static int majorityDelayNsId()
    {
        return 3;
    }

    public static int majorityDelayNsSinceVersion()
    {
        return 0;
    }

    public static int majorityDelayNsEncodingOffset()
    {
        return 16;
    }

    public static int majorityDelayNsEncodingLength()
    {
        return 8;
    }

    public static String majorityDelayNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long majorityDelayNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long majorityDelayNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long majorityDelayNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public long majorityDelayNs()
    {
        return buffer.getLong(offset + 16, BYTE_ORDER);
    }


    public static int diskDelayNsId()
    {
        return 4;
    }

    public static int diskDelayNsSinceVersion()
    {
        return 0;
    }

    public static int diskDelayNsEncodingOffset()
    {
        return 24;
    }

    public static int diskDelayNsEncodingLength()
    {
        return 8;
    }

    public static String diskDelayNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long diskDelayNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long diskDelayNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long diskDelayNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public long diskDelayNs()
    {
        return buffer.getLong(offset + 24, BYTE_ORDER);
    }


    public static int applyDelayNsId()
    {
        return 5;
    }

    public static int applyDelayNsSinceVersion()
    {
        return 0;
    }

    public static int applyDelayNsEncodingOffset()
    {
        return 32;
    }

    public static int applyDelayNsEncodingLength()
    {
        return 8;
    }

    public static String applyDelayNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long applyDelayNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long applyDelayNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long applyDelayNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public long applyDelayNs()
    {
        return buffer.getLong(offset + 32, BYTE_ORDER);
    }


    public static int jitterNsId()
    {
        return 6;
    }

    public static int jitterNsSinceVersion()
    {
        return 0;
    }

    public static int jitterNsEncodingOffset()
    {
        return 40;
    }

    public static int jitterNsEncodingLength()
    {
        return 8;
    }

    public static String jitterNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long jitterNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long jitterNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long jitterNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public long jitterNs()
    {
        return buffer.getLong(offset + 40, BYTE_ORDER);
    }


    public static int backoffNsId()
    {
        return 7;
    }

    public static int backoffNsSinceVersion()
    {
        return 0;
    }

    public static int backoffNsEncodingOffset()
    {
        return 48;
    }

    public static int backoffNsEncodingLength()
    {
        return 8;
    }

    public static String backoffNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long backoffNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long backoffNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long backoffNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public long backoffNs()
    {
        return buffer.getLong(offset + 48, BYTE_ORDER);
    }


    public static int successorIndexId()
    {
        return 8;
    }

    public static int successorIndexSinceVersion()
    {
        return 0;
    }

    public static int successorIndexEncodingOffset()
    {
        return 56;
    }

    public static int successorIndexEncodingLength()
    {
        return 1;
    }

    public static String successorIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static byte successorIndexNullValue()
    {
        return (byte)-128;
    }

    public static byte successorIndexMinValue()
    {
        return (byte)-127;
    }

    public static byte successorIndexMaxValue()
    {
        return (byte)127;
    }

    public byte successorIndex()
    {
        return buffer.getByte(offset + 56);
    }


    public static int reachedMemberCountId()
    {
        return 9;
    }

    public static int reachedMemberCountSinceVersion()
    {
        return 0;
    }

    public static int reachedMemberCountEncodingOffset()
    {
        return 57;
    }

    public static int reachedMemberCountEncodingLength()
    {
        return 1;
    }

    public static String reachedMemberCountMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static short reachedMemberCountNullValue()
    {
        return (short)255;
    }

    public static short reachedMemberCountMinValue()
    {
        return (short)0;
    }

    public static short reachedMemberCountMaxValue()
    {
        return (short)254;
    }

    public short reachedMemberCount()
    {
        return ((short)(buffer.getByte(offset + 57) & 0xFF));
    }


    public static int isReplyId()
    {
        return 10;
    }

    public static int isReplySinceVersion()
    {
        return 0;
    }

    public static int isReplyEncodingOffset()
    {
        return 58;
    }

    public static int isReplyEncodingLength()
    {
        return 1;
    }

    public static String isReplyMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static short isReplyNullValue()
    {
        return (short)255;
    }

    public static short isReplyMinValue()
    {
        return (short)0;
    }

    public static short isReplyMaxValue()
    {
        return (short)254;
    }

    public short isReply()
    {
        return ((short)(buffer.getByte(offset + 58) & 0xFF));
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final ProbeDecoder decoder = new ProbeDecoder();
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
        builder.append("[Probe](sbeTemplateId=");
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
        builder.append("requestTimeNs=");
        builder.append(this.requestTimeNs());
        builder.append('|');
        builder.append("gatewayDelayNs=");
        builder.append(this.gatewayDelayNs());
        builder.append('|');
        builder.append("majorityDelayNs=");
        builder.append(this.majorityDelayNs());
        builder.append('|');
        builder.append("diskDelayNs=");
        builder.append(this.diskDelayNs());
        builder.append('|');
        builder.append("applyDelayNs=");
        builder.append(this.applyDelayNs());
        builder.append('|');
        builder.append("jitterNs=");
        builder.append(this.jitterNs());
        builder.append('|');
        builder.append("backoffNs=");
        builder.append(this.backoffNs());
        builder.append('|');
        builder.append("successorIndex=");
        builder.append(this.successorIndex());
        builder.append('|');
        builder.append("reachedMemberCount=");
        builder.append(this.reachedMemberCount());
        builder.append('|');
        builder.append("isReply=");
        builder.append(this.isReply());

        limit(originalLimit);

        return builder;
    }
    
    public ProbeDecoder sbeSkip()
    {
        sbeRewind();

        return this;
    }
}
