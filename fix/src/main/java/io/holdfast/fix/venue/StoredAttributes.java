package io.holdfast.fix.venue;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.RoutingTags;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A view of the {@link Attributes} that end a stored message, or of the members of a group in them, as a cursor. */
final class StoredAttributes {
    /** The value of the current entry. */
    final StoredText value = new StoredText();

    private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
    private int offset;
    private int limit;
    private int entryOffset;
    private int nextOffset;

    /** The tag of the entries that continue the wrapped group, or {@link Tags#NONE}. */
    private int groupTag = Tags.NONE;

    /** A message whose {@code schemaVersion} precedes the field has no attributes. */
    void wrapField(DirectBuffer buffer, int fieldOffset, int schemaVersion) {
        this.buffer = buffer;
        offset = fieldOffset + ReportDecoder.attributesHeaderLength();
        boolean isPresent = schemaVersion >= ReportDecoder.attributesSinceVersion();
        limit = offset + (isPresent ? buffer.getChar(fieldOffset, LITTLE_ENDIAN) : 0);
    }

    /** Wraps the members of the group that starts at the current entry of {@code parent}, whose next entry then follows the group. */
    void wrapGroup(StoredAttributes parent) {
        buffer = parent.buffer;
        offset = parent.entryOffset + AttributeFormat.ENTRY_HEADER_LENGTH;
        groupTag = parent.getTag();
        do {
            limit = parent.nextOffset;
        } while (parent.moveToNextEntry() && parent.getTag() == groupTag);
        parent.nextOffset = limit;
    }

    boolean isEmpty() {
        return offset == limit;
    }

    void rewindCursor() {
        nextOffset = offset;
    }

    /** Returns false at the end. */
    boolean moveToNextEntry() {
        if (nextOffset >= limit) {
            return false;
        }
        entryOffset = nextOffset;
        if (groupTag != Tags.NONE && getTag() == groupTag) {
            entryOffset += AttributeFormat.ENTRY_HEADER_LENGTH;
        }
        nextOffset = value.wrapField(buffer, entryOffset + AttributeFormat.LENGTH_OFFSET);
        return true;
    }

    /** Moves to the first entry with {@code tag}, or returns false. */
    boolean moveToEntry(int tag) {
        for (rewindCursor(); moveToNextEntry(); ) {
            if (getTag() == tag) {
                return true;
            }
        }
        return false;
    }

    int getTag() {
        return buffer.getChar(entryOffset, LITTLE_ENDIAN);
    }

    /** Writes the request's routing fields under their reverse tags, which belong to the header. */
    void writeRoutingFields(FixWriter writer) {
        writeRoutingFieldsExcept(writer, Tags.NONE);
    }

    /** Writes only those of a drop copy's own request. Its OnBehalfOfCompID(115) names the order's session instead. */
    void writeDropCopyRoutingFields(FixWriter writer) {
        if (moveToEntry(AttributeFormat.REQUESTER_ROUTING_TAG)) {
            writeRoutingFieldsExcept(writer, Tags.ON_BEHALF_OF_COMP_ID);
        }
    }

    private void writeRoutingFieldsExcept(FixWriter writer, int omittedTag) {
        for (rewindCursor(); moveToNextEntry(); ) {
            int answerTag = RoutingTags.reverseTag(getTag());
            if (answerTag != Tags.NONE && answerTag != omittedTag) {
                value.writeOptional(writer, answerTag);
            }
        }
    }

    /** Returns the field that made the gateway refuse the request, or {@link Tags#NONE}. */
    int findRefTag() {
        return moveToEntry(Tags.REF_TAG_ID) ? value.parseNumber() : Tags.NONE;
    }
}
