/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class AppendEncoder
{
    public static final int BLOCK_LENGTH = 53;
    public static final int TEMPLATE_ID = 2;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final AppendEncoder parentMessage = this;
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

    public AppendEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        limit(offset + BLOCK_LENGTH);

        return this;
    }

    public AppendEncoder wrapAndApplyHeader(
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

    public AppendEncoder term(final long value)
    {
        buffer.putLong(offset + 0, value, BYTE_ORDER);
        return this;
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

    public AppendEncoder previousIndex(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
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

    public AppendEncoder previousTerm(final long value)
    {
        buffer.putLong(offset + 16, value, BYTE_ORDER);
        return this;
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

    public AppendEncoder commitIndex(final long value)
    {
        buffer.putLong(offset + 24, value, BYTE_ORDER);
        return this;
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

    public AppendEncoder baseIndex(final long value)
    {
        buffer.putLong(offset + 32, value, BYTE_ORDER);
        return this;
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

    public AppendEncoder lastIndex(final long value)
    {
        buffer.putLong(offset + 40, value, BYTE_ORDER);
        return this;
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

    public AppendEncoder streamId(final int value)
    {
        buffer.putInt(offset + 48, value, BYTE_ORDER);
        return this;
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

    public AppendEncoder load(final short value)
    {
        buffer.putByte(offset + 52, (byte)value);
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

        final AppendDecoder decoder = new AppendDecoder();
        decoder.wrap(buffer, offset, BLOCK_LENGTH, SCHEMA_VERSION);

        return decoder.appendTo(builder);
    }
}
