package io.holdfast.matcher.replica;

import io.holdfast.engine.MessageValidator;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks the type and the lengths of each message on one kind of link, since Agrona's bounds checks may be off. */
public final class MessageChecker {
    private final Int2ObjectHashMap<MessageLayout> layouts = new Int2ObjectHashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    public MessageChecker allowMessage(Class<?> decoderClass) {
        MessageLayout layout = new MessageLayout(decoderClass);
        layouts.put(layout.getTemplateId(), layout);
        return this;
    }

    public boolean isAllowed(int templateId) {
        return layouts.containsKey(templateId);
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
        MessageLayout layout = layouts.get(header.templateId());
        if (layout == null) {
            throw new MalformedMessageException("templateId " + header.templateId() + " is not valid on this link");
        }
        // Only a later schema version can have further data fields.
        int knownLength = layout.measureMessage(buffer, offset, length);
        if (knownLength == MessageLayout.MALFORMED
                || (knownLength < length && header.version() <= ClusterVersion.LATEST)) {
            throw new MalformedMessageException(
                    "the fields of templateId " + header.templateId() + " do not match the message length " + length);
        }
        return header.templateId();
    }

    /** Throws a {@link MalformedMessageException} for a command that would stop every replica once committed. */
    public static void checkCommand(DirectBuffer buffer, int offset, int length) {
        if (!MessageValidator.isValidCommand(buffer, offset, length)) {
            throw new MalformedMessageException(
                    "the engine cannot apply the command with templateId " + Messages.getTemplateId(buffer, offset));
        }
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
