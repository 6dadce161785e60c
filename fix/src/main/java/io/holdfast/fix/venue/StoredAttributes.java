package io.holdfast.fix.venue;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.RoutingTags;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A view of the {@link Attributes} that end a stored message. */
final class StoredAttributes {
    private final StoredText value = new StoredText();
    private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
    private int offset;
    private int limit;

    /** A message whose {@code schemaVersion} precedes the field has no attributes. */
    void wrapField(DirectBuffer buffer, int fieldOffset, int schemaVersion) {
        this.buffer = buffer;
        offset = fieldOffset + ReportDecoder.attributesHeaderLength();
        boolean isPresent = schemaVersion >= ReportDecoder.attributesSinceVersion();
        limit = offset + (isPresent ? buffer.getChar(fieldOffset, LITTLE_ENDIAN) : 0);
    }

    /** Writes the request's routing fields under their reverse tags, which belong to the header. */
    void writeRoutingFields(FixWriter writer) {
        for (int position = offset; position < limit; ) {
            int answerTag = RoutingTags.reverseTag(buffer.getChar(position, LITTLE_ENDIAN));
            position = value.wrapField(buffer, position + Short.BYTES);
            if (answerTag != Tags.NONE) {
                value.writeOptional(writer, answerTag);
            }
        }
    }

    /** Returns the field that made the gateway refuse the request, or {@link Tags#NONE}. */
    int findRefTag() {
        for (int position = offset; position < limit; ) {
            int tag = buffer.getChar(position, LITTLE_ENDIAN);
            position = value.wrapField(buffer, position + Short.BYTES);
            if (tag == Tags.REF_TAG_ID) {
                return value.parseNumber();
            }
        }
        return Tags.NONE;
    }
}
