package io.holdfast.fix.venue;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.RoutingTags;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.Messages;
import org.agrona.AsciiEncoding;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes the {@code attributes} of a request or stored message: FIX fields that its answers need and the engine does
 * not. The format is stored: each entry is the request's tag as a little-endian uint16, a uint8 length, and the value
 * as FIX text. {@link StoredAttributes} reads it, and skips the tags that it does not know.
 */
public final class Attributes {
    static final int ENTRY_HEADER_LENGTH = Short.BYTES + Byte.BYTES;

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_ATTRIBUTES_LENGTH]);
    private int length;
    private int omittedTag;

    /** Replaces the content with those routing fields of {@code message} that fit, and returns its length. */
    public int encodeFields(FixMessage message) {
        length = 0;
        omittedTag = Tags.NONE;
        for (int index = 0; index < RoutingTags.COUNT; index++) {
            int tag = RoutingTags.getTag(index);
            if (message.hasField(tag)) {
                addField(message, tag);
            }
        }
        return length;
    }

    /** Returns the buffer whose content starts at offset 0. */
    public DirectBuffer getBuffer() {
        return buffer;
    }

    int getLength() {
        return length;
    }

    /** Returns a tag that did not fit, or {@link Tags#NONE}. */
    int getOmittedTag() {
        return omittedTag;
    }

    /** Adds RefTagID(371) if it fits, so that a refusal can name the field at fault. */
    void addRefTag(int refTag) {
        int digitCount = AsciiEncoding.digitCount(refTag);
        if (addEntry(Tags.REF_TAG_ID, digitCount)) {
            buffer.putNaturalIntAscii(length - digitCount, refTag);
        }
    }

    private void addField(FixMessage message, int tag) {
        int valueLength = message.getLength(tag);
        if (addEntry(tag, valueLength)) {
            buffer.putBytes(length - valueLength, message.getBuffer(), message.getOffset(tag), valueLength);
        } else {
            omittedTag = tag;
        }
    }

    /** Adds an entry whose value the caller writes, or returns false if it does not fit. */
    private boolean addEntry(int tag, int valueLength) {
        if (length + ENTRY_HEADER_LENGTH + valueLength > buffer.capacity()) {
            return false;
        }
        buffer.putChar(length, (char) tag, LITTLE_ENDIAN);
        buffer.putByte(length + Short.BYTES, (byte) valueLength);
        length += ENTRY_HEADER_LENGTH + valueLength;
        return true;
    }
}
