/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class AppendDecoder
{
    public static final int BLOCK_LENGTH = 53;
    public static final int TEMPLATE_ID = 2;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final AppendDecoder parentMessage = this;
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

    public AppendDecoder wrap(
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

    public AppendDecoder wrapAndApplyHeader(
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

    public AppendDecoder sbeRewind()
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

    public static int termId()
    {
        return 1;
    }

    public static int termSinceVersion()
    {
        return 0;
    }

    public static int termEncodingOffset()
    {
        return 0;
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
        return buffer.getLong(offset + 0, BYTE_ORDER);
    }


    public static int previousIndexId()
    {
        return 2;
    }

    public static int previousIndexSinceVersion()
    {
        return 0;
    }

    public static int previousIndexEncodingOffset()
    {
        return 8;
    }

    public static int previousIndexEncodingLength()
    {
        return 8;
    }

    public static String previousIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long previousIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long previousIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long previousIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public long previousIndex()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
    }


    public static int previousTermId()
    {
        return 3;
    }

    public static int previousTermSinceVersion()
    {
        return 0;
    }

    public static int previousTermEncodingOffset()
    {
        return 16;
    }

    public static int previousTermEncodingLength()
    {
        return 8;
    }

    public static String previousTermMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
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

    public long previousTerm()
    {
        return buffer.getLong(offset + 16, BYTE_ORDER);
    }


    public static int commitIndexId()
    {
        return 4;
    }

    public static int commitIndexSinceVersion()
    {
        return 0;
    }

    public static int commitIndexEncodingOffset()
    {
        return 24;
    }

    public static int commitIndexEncodingLength()
    {
        return 8;
    }

    public static String commitIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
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
        return buffer.getLong(offset + 24, BYTE_ORDER);
    }


    public static int baseIndexId()
    {
        return 5;
    }

    public static int baseIndexSinceVersion()
    {
        return 0;
    }

    public static int baseIndexEncodingOffset()
    {
        return 32;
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
        return buffer.getLong(offset + 32, BYTE_ORDER);
    }


    public static int lastIndexId()
    {
        return 6;
    }

    public static int lastIndexSinceVersion()
    {
        return 0;
    }

    public static int lastIndexEncodingOffset()
    {
        return 40;
    }

    public static int lastIndexEncodingLength()
    {
        return 8;
    }

    public static String lastIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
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

    public long lastIndex()
    {
        return buffer.getLong(offset + 40, BYTE_ORDER);
    }


    public static int streamIdId()
    {
        return 7;
    }

    public static int streamIdSinceVersion()
    {
        return 0;
    }

    public static int streamIdEncodingOffset()
    {
        return 48;
    }

    public static int streamIdEncodingLength()
    {
        return 4;
    }

    public static String streamIdMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static int streamIdNullValue()
    {
        return -2147483648;
    }

    public static int streamIdMinValue()
    {
        return -2147483647;
    }

    public static int streamIdMaxValue()
    {
        return 2147483647;
    }

    public int streamId()
    {
        return buffer.getInt(offset + 48, BYTE_ORDER);
    }


    public static int loadId()
    {
        return 8;
    }

    public static int loadSinceVersion()
    {
        return 3;
    }

    public static int loadEncodingOffset()
    {
        return 52;
    }

    public static int loadEncodingLength()
    {
        return 1;
    }

    public static String loadMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static short loadNullValue()
    {
        return (short)255;
    }

    public static short loadMinValue()
    {
        return (short)0;
    }

    public static short loadMaxValue()
    {
        return (short)254;
    }

    public short load()
    {
        if (parentMessage.actingVersion < 3)
        {
            return (short)255;
        }

        return ((short)(buffer.getByte(offset + 52) & 0xFF));
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final AppendDecoder decoder = new AppendDecoder();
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
        builder.append("[Append](sbeTemplateId=");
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
        builder.append("term=");
        builder.append(this.term());
        builder.append('|');
        builder.append("previousIndex=");
        builder.append(this.previousIndex());
        builder.append('|');
        builder.append("previousTerm=");
        builder.append(this.previousTerm());
        builder.append('|');
        builder.append("commitIndex=");
        builder.append(this.commitIndex());
        builder.append('|');
        builder.append("baseIndex=");
        builder.append(this.baseIndex());
        builder.append('|');
        builder.append("lastIndex=");
        builder.append(this.lastIndex());
        builder.append('|');
        builder.append("streamId=");
        builder.append(this.streamId());
        builder.append('|');
        builder.append("load=");
        builder.append(this.load());

        limit(originalLimit);

        return builder;
    }
    
    public AppendDecoder sbeSkip()
    {
        sbeRewind();

        return this;
    }
}
