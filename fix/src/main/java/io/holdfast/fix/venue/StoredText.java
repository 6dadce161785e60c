package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixValidator;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MifidFields;
import io.holdfast.protocol.sbe.FixVersion;
import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A view of one Text field of an SBE message: a length byte, then the value. */
final class StoredText {
    private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
    private int offset;
    private int length;

    /** Returns the offset of the next field. */
    int wrapField(DirectBuffer buffer, int fieldOffset) {
        this.buffer = buffer;
        offset = fieldOffset + 1;
        length = buffer.getByte(fieldOffset) & 0xFF;
        return offset + length;
    }

    void wrapText(StoredText other) {
        buffer = other.buffer;
        offset = other.offset;
        length = other.length;
    }

    void skipLeadingZeros() {
        while (length > 1 && buffer.getByte(offset) == '0') {
            offset++;
            length--;
        }
    }

    boolean isEmpty() {
        return length == 0;
    }

    /** Returns the value if it is one byte, or else 0. */
    char getChar() {
        return length == 1 ? (char) (buffer.getByte(offset) & 0xFF) : 0;
    }

    /** Tells whether a stock dictionary of {@code version} accepts this value for {@code tag}. */
    boolean isListedValue(int tag, FixVersion version, byte[] scratch) {
        buffer.getBytes(offset, scratch, 0, length);
        return FixValidator.isListedValue(tag, version, scratch, length);
    }

    boolean isMifidValue(int tag, byte[] scratch) {
        buffer.getBytes(offset, scratch, 0, length);
        return MifidFields.isMifidValue(tag, scratch, length);
    }

    String getString() {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    int parseNumber() {
        return buffer.parseNaturalIntAscii(offset, length);
    }

    void writeOptional(FixWriter writer, int tag) {
        writer.putBytes(tag, buffer, offset, length);
    }

    void writeRequired(FixWriter writer, int tag, String placeholder) {
        if (isEmpty()) {
            writer.putText(tag, placeholder);
        } else {
            writeOptional(writer, tag);
        }
    }
}
