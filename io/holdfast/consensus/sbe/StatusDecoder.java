/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class StatusDecoder
{
    public static final int BLOCK_LENGTH = 100;
    public static final int TEMPLATE_ID = 1;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final StatusDecoder parentMessage = this;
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

    public StatusDecoder wrap(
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

    public StatusDecoder wrapAndApplyHeader(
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

    public StatusDecoder sbeRewind()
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

    public long lastTerm()
    {
        return buffer.getLong(offset + 8, BYTE_ORDER);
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

    public long lastIndex()
    {
        return buffer.getLong(offset + 16, BYTE_ORDER);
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

    public long requiredTerm()
    {
        return buffer.getLong(offset + 24, BYTE_ORDER);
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

    public long requiredIndex()
    {
        return buffer.getLong(offset + 32, BYTE_ORDER);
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

    public long appliedIndex()
    {
        return buffer.getLong(offset + 40, BYTE_ORDER);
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

    public int clientCount()
    {
        return buffer.getInt(offset + 48, BYTE_ORDER);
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

    public byte leaderIndex()
    {
        return buffer.getByte(offset + 52);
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

    public short heardMembers()
    {
        return ((short)(buffer.getByte(offset + 53) & 0xFF));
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

    private final StatusFlagsDecoder flags = new StatusFlagsDecoder();

    public StatusFlagsDecoder flags()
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

    public int linkEpoch()
    {
        return buffer.getInt(offset + 55, BYTE_ORDER);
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

    public long durableTerm()
    {
        if (parentMessage.actingVersion < 2)
        {
            return -9223372036854775808L;
        }

        return buffer.getLong(offset + 59, BYTE_ORDER);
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

    public long durableIndex()
    {
        if (parentMessage.actingVersion < 2)
        {
            return -9223372036854775808L;
        }

        return buffer.getLong(offset + 67, BYTE_ORDER);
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

    public long clockTimeNs()
    {
        if (parentMessage.actingVersion < 2)
        {
            return -9223372036854775808L;
        }

        return buffer.getLong(offset + 75, BYTE_ORDER);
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

    public long agreedTimeNs()
    {
        if (parentMessage.actingVersion < 2)
        {
            return -9223372036854775808L;
        }

        return buffer.getLong(offset + 83, BYTE_ORDER);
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

    public short isFenceTerm()
    {
        if (parentMessage.actingVersion < 3)
        {
            return (short)255;
        }

        return ((short)(buffer.getByte(offset + 91) & 0xFF));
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

    public long snapshotIndex()
    {
        if (parentMessage.actingVersion < 3)
        {
            return -9223372036854775808L;
        }

        return buffer.getLong(offset + 92, BYTE_ORDER);
    }


    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final StatusDecoder decoder = new StatusDecoder();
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
        builder.append("[Status](sbeTemplateId=");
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
        builder.append("lastTerm=");
        builder.append(this.lastTerm());
        builder.append('|');
        builder.append("lastIndex=");
        builder.append(this.lastIndex());
        builder.append('|');
        builder.append("requiredTerm=");
        builder.append(this.requiredTerm());
        builder.append('|');
        builder.append("requiredIndex=");
        builder.append(this.requiredIndex());
        builder.append('|');
        builder.append("appliedIndex=");
        builder.append(this.appliedIndex());
        builder.append('|');
        builder.append("clientCount=");
        builder.append(this.clientCount());
        builder.append('|');
        builder.append("leaderIndex=");
        builder.append(this.leaderIndex());
        builder.append('|');
        builder.append("heardMembers=");
        builder.append(this.heardMembers());
        builder.append('|');
        builder.append("flags=");
        final StatusFlagsDecoder flags = this.flags();
        if (null != flags)
        {
            flags.appendTo(builder);
        }
        else
        {
            builder.append("null");
        }
        builder.append('|');
        builder.append("linkEpoch=");
        builder.append(this.linkEpoch());
        builder.append('|');
        builder.append("durableTerm=");
        builder.append(this.durableTerm());
        builder.append('|');
        builder.append("durableIndex=");
        builder.append(this.durableIndex());
        builder.append('|');
        builder.append("clockTimeNs=");
        builder.append(this.clockTimeNs());
        builder.append('|');
        builder.append("agreedTimeNs=");
        builder.append(this.agreedTimeNs());
        builder.append('|');
        builder.append("isFenceTerm=");
        builder.append(this.isFenceTerm());
        builder.append('|');
        builder.append("snapshotIndex=");
        builder.append(this.snapshotIndex());

        limit(originalLimit);

        return builder;
    }
    
    public StatusDecoder sbeSkip()
    {
        sbeRewind();

        return this;
    }
}
