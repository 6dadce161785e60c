/* Generated SBE (Simple Binary Encoding) message codec. */
package io.holdfast.consensus.sbe;

import org.agrona.DirectBuffer;

@SuppressWarnings("all")
public final class DescribedBatchDecoder
{
    public static final int BLOCK_LENGTH = 102;
    public static final int TEMPLATE_ID = 18;
    public static final int SCHEMA_ID = 2;
    public static final int SCHEMA_VERSION = 3;
    public static final String SEMANTIC_VERSION = "";
    public static final java.nio.ByteOrder BYTE_ORDER = java.nio.ByteOrder.LITTLE_ENDIAN;

    private final DescribedBatchDecoder parentMessage = this;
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

    public DescribedBatchDecoder wrap(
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

    public DescribedBatchDecoder wrapAndApplyHeader(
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

    public DescribedBatchDecoder sbeRewind()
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

    public static int descriptorId()
    {
        return 1;
    }

    public static int descriptorSinceVersion()
    {
        return 0;
    }

    public static int descriptorEncodingOffset()
    {
        return 0;
    }

    public static int descriptorEncodingLength()
    {
        return 74;
    }

    public static String descriptorMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    private final BatchDescriptorDecoder descriptor = new BatchDescriptorDecoder();

    public BatchDescriptorDecoder descriptor()
    {
        descriptor.wrap(buffer, offset + 0);
        return descriptor;
    }

    public static int firstEntryId()
    {
        return 2;
    }

    public static int firstEntrySinceVersion()
    {
        return 0;
    }

    public static int firstEntryEncodingOffset()
    {
        return 74;
    }

    public static int firstEntryEncodingLength()
    {
        return 28;
    }

    public static String firstEntryMetaAttribute(final MetaAttribute metaAttribute)
    {
        if (MetaAttribute.PRESENCE == metaAttribute)
        {
            return "required";
        }

        return "";
    }

    private final EntryHeaderDecoder firstEntry = new EntryHeaderDecoder();

    public EntryHeaderDecoder firstEntry()
    {
        firstEntry.wrap(buffer, offset + 74);
        return firstEntry;
    }

    public String toString()
    {
        if (null == buffer)
        {
            return "";
        }

        final DescribedBatchDecoder decoder = new DescribedBatchDecoder();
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
        builder.append("[DescribedBatch](sbeTemplateId=");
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
        builder.append("descriptor=");
        final BatchDescriptorDecoder descriptor = this.descriptor();
        if (null != descriptor)
        {
            descriptor.appendTo(builder);
        }
        else
        {
            builder.append("null");
        }
        builder.append('|');
        builder.append("firstEntry=");
        final EntryHeaderDecoder firstEntry = this.firstEntry();
        if (null != firstEntry)
        {
            firstEntry.appendTo(builder);
        }
        else
        {
            builder.append("null");
        }

        limit(originalLimit);

        return builder;
    }
    
    public DescribedBatchDecoder sbeSkip()
    {
        sbeRewind();

        return this;
    }
}
