/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.MutableDirectBuffer;

@SuppressWarnings("all")
public final class StatusEncoder
{
    public static final int BLOCK_LENGTH = 100;
    public static final int TEMPLATE_ID = 1;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final StatusEncoder parentMessage = this;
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

    public StatusEncoder wrap(final MutableDirectBuffer buffer, final int offset)
    {
        if (buffer != this.buffer)
        {
            this.buffer = buffer;
        }
        this.offset = offset;
        limit(offset + BLOCK_LENGTH);

        return this;
    }

    public StatusEncoder wrapAndApplyHeader(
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

    public StatusEncoder term(final long value)
    {
        buffer.putLong(offset + 0, value, BYTE_ORDER);
        return this;
    }


    public static int lastTermId()
    {
        return 2;
    }

    public static int lastTermSinceVersion()
    {
        return 0;
    }

    public static int lastTermEncodingOffset()
    {
        return 8;
    }

    public static int lastTermEncodingLength()
    {
        return 8;
    }

    public static String lastTermMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long lastTermNullValue()
    {
        return -9223372036854775808L;
    }

    public static long lastTermMinValue()
    {
        return -9223372036854775807L;
    }

    public static long lastTermMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder lastTerm(final long value)
    {
        buffer.putLong(offset + 8, value, BYTE_ORDER);
        return this;
    }


    public static int lastIndexId()
    {
        return 3;
    }

    public static int lastIndexSinceVersion()
    {
        return 0;
    }

    public static int lastIndexEncodingOffset()
    {
        return 16;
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

    public StatusEncoder lastIndex(final long value)
    {
        buffer.putLong(offset + 16, value, BYTE_ORDER);
        return this;
    }


    public static int requiredTermId()
    {
        return 4;
    }

    public static int requiredTermSinceVersion()
    {
        return 0;
    }

    public static int requiredTermEncodingOffset()
    {
        return 24;
    }

    public static int requiredTermEncodingLength()
    {
        return 8;
    }

    public static String requiredTermMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long requiredTermNullValue()
    {
        return -9223372036854775808L;
    }

    public static long requiredTermMinValue()
    {
        return -9223372036854775807L;
    }

    public static long requiredTermMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder requiredTerm(final long value)
    {
        buffer.putLong(offset + 24, value, BYTE_ORDER);
        return this;
    }


    public static int requiredIndexId()
    {
        return 5;
    }

    public static int requiredIndexSinceVersion()
    {
        return 0;
    }

    public static int requiredIndexEncodingOffset()
    {
        return 32;
    }

    public static int requiredIndexEncodingLength()
    {
        return 8;
    }

    public static String requiredIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long requiredIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long requiredIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long requiredIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder requiredIndex(final long value)
    {
        buffer.putLong(offset + 32, value, BYTE_ORDER);
        return this;
    }


    public static int appliedIndexId()
    {
        return 6;
    }

    public static int appliedIndexSinceVersion()
    {
        return 0;
    }

    public static int appliedIndexEncodingOffset()
    {
        return 40;
    }

    public static int appliedIndexEncodingLength()
    {
        return 8;
    }

    public static String appliedIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long appliedIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long appliedIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long appliedIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder appliedIndex(final long value)
    {
        buffer.putLong(offset + 40, value, BYTE_ORDER);
        return this;
    }


    public static int clientCountId()
    {
        return 7;
    }

    public static int clientCountSinceVersion()
    {
        return 0;
    }

    public static int clientCountEncodingOffset()
    {
        return 48;
    }

    public static int clientCountEncodingLength()
    {
        return 4;
    }

    public static String clientCountMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static int clientCountNullValue()
    {
        return -2147483648;
    }

    public static int clientCountMinValue()
    {
        return -2147483647;
    }

    public static int clientCountMaxValue()
    {
        return 2147483647;
    }

    public StatusEncoder clientCount(final int value)
    {
        buffer.putInt(offset + 48, value, BYTE_ORDER);
        return this;
    }


    public static int leaderIndexId()
    {
        return 8;
    }

    public static int leaderIndexSinceVersion()
    {
        return 0;
    }

    public static int leaderIndexEncodingOffset()
    {
        return 52;
    }

    public static int leaderIndexEncodingLength()
    {
        return 1;
    }

    public static String leaderIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static byte leaderIndexNullValue()
    {
        return (byte)-128;
    }

    public static byte leaderIndexMinValue()
    {
        return (byte)-127;
    }

    public static byte leaderIndexMaxValue()
    {
        return (byte)127;
    }

    public StatusEncoder leaderIndex(final byte value)
    {
        buffer.putByte(offset + 52, value);
        return this;
    }


    public static int heardMembersId()
    {
        return 9;
    }

    public static int heardMembersSinceVersion()
    {
        return 0;
    }

    public static int heardMembersEncodingOffset()
    {
        return 53;
    }

    public static int heardMembersEncodingLength()
    {
        return 1;
    }

    public static String heardMembersMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static short heardMembersNullValue()
    {
        return (short)255;
    }

    public static short heardMembersMinValue()
    {
        return (short)0;
    }

    public static short heardMembersMaxValue()
    {
        return (short)254;
    }

    public StatusEncoder heardMembers(final short value)
    {
        buffer.putByte(offset + 53, (byte)value);
        return this;
    }


    public static int flagsId()
    {
        return 10;
    }

    public static int flagsSinceVersion()
    {
        return 0;
    }

    public static int flagsEncodingOffset()
    {
        return 54;
    }

    public static int flagsEncodingLength()
    {
        return 1;
    }

    public static String flagsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    private final StatusFlagsEncoder flags = new StatusFlagsEncoder();

    public StatusFlagsEncoder flags()
    {
        flags.wrap(buffer, offset + 54);
        return flags;
    }

    public static int linkEpochId()
    {
        return 11;
    }

    public static int linkEpochSinceVersion()
    {
        return 0;
    }

    public static int linkEpochEncodingOffset()
    {
        return 55;
    }

    public static int linkEpochEncodingLength()
    {
        return 4;
    }

    public static String linkEpochMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static int linkEpochNullValue()
    {
        return -2147483648;
    }

    public static int linkEpochMinValue()
    {
        return -2147483647;
    }

    public static int linkEpochMaxValue()
    {
        return 2147483647;
    }

    public StatusEncoder linkEpoch(final int value)
    {
        buffer.putInt(offset + 55, value, BYTE_ORDER);
        return this;
    }


    public static int durableTermId()
    {
        return 12;
    }

    public static int durableTermSinceVersion()
    {
        return 2;
    }

    public static int durableTermEncodingOffset()
    {
        return 59;
    }

    public static int durableTermEncodingLength()
    {
        return 8;
    }

    public static String durableTermMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long durableTermNullValue()
    {
        return -9223372036854775808L;
    }

    public static long durableTermMinValue()
    {
        return -9223372036854775807L;
    }

    public static long durableTermMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder durableTerm(final long value)
    {
        buffer.putLong(offset + 59, value, BYTE_ORDER);
        return this;
    }


    public static int durableIndexId()
    {
        return 13;
    }

    public static int durableIndexSinceVersion()
    {
        return 2;
    }

    public static int durableIndexEncodingOffset()
    {
        return 67;
    }

    public static int durableIndexEncodingLength()
    {
        return 8;
    }

    public static String durableIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long durableIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long durableIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long durableIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder durableIndex(final long value)
    {
        buffer.putLong(offset + 67, value, BYTE_ORDER);
        return this;
    }


    public static int clockTimeNsId()
    {
        return 14;
    }

    public static int clockTimeNsSinceVersion()
    {
        return 2;
    }

    public static int clockTimeNsEncodingOffset()
    {
        return 75;
    }

    public static int clockTimeNsEncodingLength()
    {
        return 8;
    }

    public static String clockTimeNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long clockTimeNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long clockTimeNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long clockTimeNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder clockTimeNs(final long value)
    {
        buffer.putLong(offset + 75, value, BYTE_ORDER);
        return this;
    }


    public static int agreedTimeNsId()
    {
        return 15;
    }

    public static int agreedTimeNsSinceVersion()
    {
        return 2;
    }

    public static int agreedTimeNsEncodingOffset()
    {
        return 83;
    }

    public static int agreedTimeNsEncodingLength()
    {
        return 8;
    }

    public static String agreedTimeNsMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long agreedTimeNsNullValue()
    {
        return -9223372036854775808L;
    }

    public static long agreedTimeNsMinValue()
    {
        return -9223372036854775807L;
    }

    public static long agreedTimeNsMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder agreedTimeNs(final long value)
    {
        buffer.putLong(offset + 83, value, BYTE_ORDER);
        return this;
    }


    public static int isFenceTermId()
    {
        return 16;
    }

    public static int isFenceTermSinceVersion()
    {
        return 3;
    }

    public static int isFenceTermEncodingOffset()
    {
        return 91;
    }

    public static int isFenceTermEncodingLength()
    {
        return 1;
    }

    public static String isFenceTermMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static short isFenceTermNullValue()
    {
        return (short)255;
    }

    public static short isFenceTermMinValue()
    {
        return (short)0;
    }

    public static short isFenceTermMaxValue()
    {
        return (short)254;
    }

    public StatusEncoder isFenceTerm(final short value)
    {
        buffer.putByte(offset + 91, (byte)value);
        return this;
    }


    public static int snapshotIndexId()
    {
        return 17;
    }

    public static int snapshotIndexSinceVersion()
    {
        return 3;
    }

    public static int snapshotIndexEncodingOffset()
    {
        return 92;
    }

    public static int snapshotIndexEncodingLength()
    {
        return 8;
    }

    public static String snapshotIndexMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    public static long snapshotIndexNullValue()
    {
        return -9223372036854775808L;
    }

    public static long snapshotIndexMinValue()
    {
        return -9223372036854775807L;
    }

    public static long snapshotIndexMaxValue()
    {
        return 9223372036854775807L;
    }

    public StatusEncoder snapshotIndex(final long value)
    {
        buffer.putLong(offset + 92, value, BYTE_ORDER);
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

        final StatusDecoder decoder = new StatusDecoder();
        decoder.wrap(buffer, offset, BLOCK_LENGTH, SCHEMA_VERSION);

        return decoder.appendTo(builder);
    }
}
