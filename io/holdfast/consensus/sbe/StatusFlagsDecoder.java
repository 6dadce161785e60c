/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class StatusFlagsDecoder
{
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final int ENCODED_LENGTH = 1;
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private int offset;
    private DirectBuffer buffer;

    public StatusFlagsDecoder wrap(final DirectBuffer buffer, final int offset)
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

    public boolean isEmpty()
    {
        return 0 == buffer.getByte(offset);
    }

    public short getRaw()
    {
        return ((short)(buffer.getByte(offset) & 0xFF));
    }

    public boolean isGated()
    {
        return 0 != (buffer.getByte(offset) & (1 << 0));
    }

    public static boolean isGated(final byte value)
    {
        return 0 != (value & (1 << 0));
    }

    public boolean isReplacement()
    {
        return 0 != (buffer.getByte(offset) & (1 << 1));
    }

    public static boolean isReplacement(final byte value)
    {
        return 0 != (value & (1 << 1));
    }

    public boolean offersVote()
    {
        return 0 != (buffer.getByte(offset) & (1 << 2));
    }

    public static boolean offersVote(final byte value)
    {
        return 0 != (value & (1 << 2));
    }

    public boolean isFitToLead()
    {
        return 0 != (buffer.getByte(offset) & (1 << 3));
    }

    public static boolean isFitToLead(final byte value)
    {
        return 0 != (value & (1 << 3));
    }

    public boolean isSnapshotDue()
    {
        return 0 != (buffer.getByte(offset) & (1 << 4));
    }

    public static boolean isSnapshotDue(final byte value)
    {
        return 0 != (value & (1 << 4));
    }

    public boolean isWritingSnapshot()
    {
        return 0 != (buffer.getByte(offset) & (1 << 5));
    }

    public static boolean isWritingSnapshot(final byte value)
    {
        return 0 != (value & (1 << 5));
    }

    public boolean isDiskStalled()
    {
        return 0 != (buffer.getByte(offset) & (1 << 6));
    }

    public static boolean isDiskStalled(final byte value)
    {
        return 0 != (value & (1 << 6));
    }

    public boolean isDiskConfirmed()
    {
        return 0 != (buffer.getByte(offset) & (1 << 7));
    }

    public static boolean isDiskConfirmed(final byte value)
    {
        return 0 != (value & (1 << 7));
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
        builder.append('{');
        boolean atLeastOne = false;
        if (isGated())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("isGated");
            atLeastOne = true;
        }
        if (isReplacement())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("isReplacement");
            atLeastOne = true;
        }
        if (offersVote())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("offersVote");
            atLeastOne = true;
        }
        if (isFitToLead())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("isFitToLead");
            atLeastOne = true;
        }
        if (isSnapshotDue())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("isSnapshotDue");
            atLeastOne = true;
        }
        if (isWritingSnapshot())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("isWritingSnapshot");
            atLeastOne = true;
        }
        if (isDiskStalled())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("isDiskStalled");
            atLeastOne = true;
        }
        if (isDiskConfirmed())
        {
            if (atLeastOne)
            {
                builder.append(',');
            }
            builder.append("isDiskConfirmed");
            atLeastOne = true;
        }
        builder.append('}');

        return builder;
    }
}
