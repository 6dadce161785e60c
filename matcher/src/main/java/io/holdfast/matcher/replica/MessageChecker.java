package io.holdfast.matcher.replica;

import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks the type and the lengths of each message on one kind of link, since Agrona's bounds checks may be off. */
public final class MessageChecker {
    private record Layout(int blockLength, int dataPrefixSize) {}

    private final Int2ObjectHashMap<Layout> layouts = new Int2ObjectHashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    /** Allows a message that has only fixed fields. */
    public MessageChecker allowMessage(int templateId, int blockLength) {
        return allowMessage(templateId, blockLength, 0);
    }

    /** Allows a message that ends with one data field, whose length takes {@code dataPrefixSize} bytes. */
    public MessageChecker allowMessage(int templateId, int blockLength, int dataPrefixSize) {
        layouts.put(templateId, new Layout(blockLength, dataPrefixSize));
        return this;
    }

    /**
     * Returns the template ID of a message that its decoder can read safely.
     *
     * @throws MalformedMessageException for any other message
     */
    public int checkMessage(DirectBuffer buffer, int offset, int length) {
        requireInRange("message length", length, Messages.HEADER_LENGTH, Link.MAX_MESSAGE_LENGTH);
        header.wrap(buffer, offset);
        requireInRange("schemaId", header.schemaId(), MessageHeaderDecoder.SCHEMA_ID, MessageHeaderDecoder.SCHEMA_ID);
        Layout layout = layouts.get(header.templateId());
        if (layout == null) {
            throw new MalformedMessageException("templateId " + header.templateId() + " is not valid on this link");
        }
        int maxBlockLength = length - Messages.HEADER_LENGTH - layout.dataPrefixSize();
        requireInRange("blockLength", header.blockLength(), layout.blockLength(), maxBlockLength);
        if (layout.dataPrefixSize() > 0) {
            int prefixOffset = offset + Messages.HEADER_LENGTH + header.blockLength();
            int dataLength = layout.dataPrefixSize() == Byte.BYTES
                    ? Byte.toUnsignedInt(buffer.getByte(prefixOffset))
                    : buffer.getInt(prefixOffset, ByteOrder.LITTLE_ENDIAN);
            int expectedLength = maxBlockLength - header.blockLength();
            requireInRange("data field length", dataLength, expectedLength, expectedLength);
        }
        return header.templateId();
    }

    /** Returns a copy of a message that outlives the link's receive buffer. */
    public static UnsafeBuffer copyMessage(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }

    public static void requireInRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new MalformedMessageException(
                    name + " is " + value + ", expected " + minimum + (minimum == maximum ? "" : " to " + maximum));
        }
    }
}
