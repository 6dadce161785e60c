package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.ByteArrays;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;

/** Reads or writes the fields of one stored record in sequence. Integers are LEB128 unless a method names their size. */
final class ByteCursor {
    final byte[] bytes;
    int offset;

    ByteCursor() {
        this(new byte[Messages.MAX_REQUEST_LENGTH + HistoryStore.PADDING_SIZE], 0);
    }

    ByteCursor(byte[] bytes, int offset) {
        this.bytes = bytes;
        this.offset = offset;
    }

    /** Returns a cursor after the header of {@link #startRecord}. */
    static ByteCursor openRecord(byte[] bytes, int templateId) {
        int actualId = ByteArrays.getUnsignedShort(bytes, MessageHeaderEncoder.templateIdEncodingOffset());
        if (actualId != templateId) {
            throw new IllegalStateException("a history record has templateId " + actualId + ", expected " + templateId);
        }
        return new ByteCursor(bytes, Messages.HEADER_LENGTH);
    }

    void writeByte(int value) {
        bytes[offset++] = (byte) value;
    }

    int readByte() {
        return Byte.toUnsignedInt(bytes[offset++]);
    }

    /** A field's length is unpredictable, so up to 8 bytes take no branch. */
    void writeUnsigned(long value) {
        long rest = value;
        for (; rest >>> 56 != 0; rest >>>= 7) {
            bytes[offset++] = (byte) (rest | 0x80);
        }
        int size = (Long.SIZE + 6 - Long.numberOfLeadingZeros(rest | 1)) / 7;
        long word = (rest & 0x0FFF_FFFFL) | (rest & 0x00FF_FFFF_F000_0000L) << 4;
        word = (word & 0x0000_3FFF_0000_3FFFL) | (word & 0x0FFF_C000_0FFF_C000L) << 2;
        word = (word & 0x007F_007F_007F_007FL) | (word & 0x3F80_3F80_3F80_3F80L) << 1;
        writeFixed(word | 0x0080_8080_8080_8080L >>> (Long.SIZE - size * Byte.SIZE), size);
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    void writeSigned(long value) {
        writeUnsigned(value << 1 ^ value >> (Long.SIZE - 1));
    }

    long readSigned() {
        long value = readUnsigned();
        return value >>> 1 ^ -(value & 1);
    }

    /** Writes the low {@code size} bytes of {@code value}. */
    void writeFixed(long value, int size) {
        ByteArrays.checkRange(bytes, offset, Long.BYTES);
        ByteArrays.putLong(bytes, offset, value);
        offset += size;
    }

    long readFixed(int size) {
        ByteArrays.checkRange(bytes, offset, Long.BYTES);
        long value = ByteArrays.getLong(bytes, offset) & (-1L >>> (Long.SIZE - size * Byte.SIZE));
        offset += size;
        return value;
    }

    void writeText(Text text) {
        offset = text.encodeField(bytes, offset);
    }

    void readText(Text target) {
        offset += 1 + target.decodeField(bytes, offset, Text.MAX_LENGTH);
    }

    void writeAttributes(Attributes attributes) {
        offset = attributes.encodeField(bytes, offset);
    }

    void readAttributes(Attributes target) {
        target.decodeField(bytes, offset);
        offset += target.getFieldLength();
    }

    /** Appends what {@code source} has written. */
    void writeBytes(ByteCursor source) {
        System.arraycopy(source.bytes, 0, bytes, offset, source.offset);
        offset += source.offset;
    }

    /** Starts a record with an SBE header, by which the store's other readers tell it from a report. */
    void startRecord(int templateId) {
        offset = 0;
        writeFixed(0, Short.BYTES);
        writeFixed(templateId, Short.BYTES);
        writeFixed(MessageHeaderEncoder.SCHEMA_ID, Short.BYTES);
        writeFixed(ClusterVersion.V5, Short.BYTES);
    }
}
