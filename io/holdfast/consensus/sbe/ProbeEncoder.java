/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class ProbeEncoder
{
    public static final int BLOCK_LENGTH = 59;
    public static final int TEMPLATE_ID = 17;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final ProbeEncoder parentMessage = this;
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

    public ProbeEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        limit(offset + BLOCK_LENGTH);

        return this;
    }

    public ProbeEncoder wrapAndApplyHeader(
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

    public ProbeEncoder requestTimeNs(final long value)
    {
        buffer.putLong(offset + 0, value, BYTE_ORDER);
        return this;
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

    public ProbeEncoder gatewayDelayNs(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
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

    public ProbeEncoder majorityDelayNs(final long value)
    {
        buffer.putLong(offset + 16, value, BYTE_ORDER);
        return this;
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

    public ProbeEncoder diskDelayNs(final long value)
    {
        buffer.putLong(offset + 24, value, BYTE_ORDER);
        return this;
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

    public ProbeEncoder applyDelayNs(final long value)
    {
        buffer.putLong(offset + 32, value, BYTE_ORDER);
        return this;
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

    public ProbeEncoder jitterNs(final long value)
    {
        buffer.putLong(offset + 40, value, BYTE_ORDER);
        return this;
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

    public ProbeEncoder backoffNs(final long value)
    {
        buffer.putLong(offset + 48, value, BYTE_ORDER);
        return this;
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

    public ProbeEncoder successorIndex(final byte value)
    {
        buffer.putByte(offset + 56, value);
        return this;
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

    public ProbeEncoder reachedMemberCount(final short value)
    {
        buffer.putByte(offset + 57, (byte)value);
        return this;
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

    public ProbeEncoder isReply(final short value)
    {
        buffer.putByte(offset + 58, (byte)value);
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

        final ProbeDecoder decoder = new ProbeDecoder();
        decoder.wrap(buffer, offset, BLOCK_LENGTH, SCHEMA_VERSION);

        return decoder.appendTo(builder);
    }
}
